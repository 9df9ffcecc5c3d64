//! The randomized message digest `Q` and its Winternitz digits (RFC 8554 sections 4.4 and 4.5).

use crate::hash::{D_MESG, Hasher, Node, encode_prefix, pad_node};
use crate::params::MAX_CHAIN_COUNT;
use crate::{HashFamily, HssPublicKey, HssSignature, LmsPublicKey, LmsSignature};
use crate::{TreeParams, TreeSecret, VerifyError};

/// The message of a signing or verification job.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Message<'a> {
    /// The whole message.
    Bytes(&'a [u8]),
    /// A message that was streamed through a [`MessageHasher`] for the same leaf.
    Digest(&'a MessageDigest),
}

impl<'a, T: AsRef<[u8]> + ?Sized> From<&'a T> for Message<'a> {
    fn from(bytes: &'a T) -> Self {
        Self::Bytes(bytes.as_ref())
    }
}

impl Message<'_> {
    /// Returns `Q`, or `None` for a digest that was computed in another context.
    pub(crate) fn compute_digest(self, context: &DigestContext) -> Option<Node> {
        match self {
            Self::Bytes(bytes) => {
                let mut hasher = context.start_hasher();
                hasher.update(bytes);
                Some(hasher.finish())
            }
            Self::Digest(digest) => (digest.context == *context).then_some(digest.value),
        }
    }
}

/// Hashes a message of any length in fixed memory, for one leaf of one tree.
#[derive(Clone)]
pub struct MessageHasher {
    context: DigestContext,
    hasher: Hasher,
}

impl MessageHasher {
    /// Starts the digest that leaf `leaf_index` signs, with the randomizer derived from `secret`.
    pub fn new(secret: &TreeSecret, leaf_index: u32) -> Self {
        Self::from_context(DigestContext::for_signing(secret, leaf_index))
    }

    /// Starts the digest that verifies the bare LMS `signature`.
    pub fn for_lms_signature(public_key: &[u8], signature: &[u8]) -> Result<Self, VerifyError> {
        let (public_key, signature) =
            (LmsPublicKey::parse(public_key)?, LmsSignature::parse(signature)?);
        Ok(Self::from_context(DigestContext::for_verifying(&public_key, &signature)))
    }

    /// Starts the digest that verifies the HSS `signature`.
    pub fn for_hss_signature(public_key: &[u8], signature: &[u8]) -> Result<Self, VerifyError> {
        let bottom = HssSignature::parse(&HssPublicKey::parse(public_key)?, signature)?.bottom();
        Ok(Self::from_context(DigestContext::for_verifying(&bottom.public_key, &bottom.signature)))
    }

    /// Appends `bytes` to the message.
    pub fn update(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
    }

    /// Ends the message.
    pub fn finish(self) -> MessageDigest {
        MessageDigest { context: self.context, value: self.hasher.finish() }
    }

    fn from_context(context: DigestContext) -> Self {
        Self { hasher: context.start_hasher(), context }
    }
}

/// The digest of a message, with the tree, leaf and randomizer that it is valid for.
#[derive(Clone, Eq, PartialEq)]
pub struct MessageDigest {
    context: DigestContext,
    value: Node,
}

impl core::fmt::Debug for MessageDigest {
    /// Omits the randomizer, which is secret until the signature is released.
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        let leaf_index = &self.context.leaf_index;
        formatter
            .debug_struct("MessageDigest")
            .field("leaf_index", leaf_index)
            .finish_non_exhaustive()
    }
}

/// Everything that precedes the message in the input of `Q`.
#[derive(Clone, Eq, PartialEq)]
pub(crate) struct DigestContext {
    family: HashFamily,
    identifier: [u8; 16],
    leaf_index: u32,
    randomizer: Node,
}

impl DigestContext {
    pub(crate) fn for_signing(secret: &TreeSecret, leaf_index: u32) -> Self {
        let randomizer = secret.derive_randomizer(leaf_index);
        Self {
            family: secret.params().hash(),
            identifier: secret.identifier(),
            leaf_index,
            randomizer,
        }
    }

    pub(crate) fn for_verifying(public_key: &LmsPublicKey, signature: &LmsSignature) -> Self {
        Self {
            family: signature.params().hash(),
            identifier: public_key.identifier(),
            leaf_index: signature.leaf_index(),
            randomizer: pad_node(signature.randomizer()),
        }
    }

    pub(crate) fn get_randomizer(&self) -> &[u8] {
        &self.randomizer[..self.family.output_len()]
    }

    fn start_hasher(&self) -> Hasher {
        let mut hasher = Hasher::new(self.family);
        hasher.update(&encode_prefix(&self.identifier, self.leaf_index, D_MESG));
        hasher.update(self.get_randomizer());
        hasher
    }
}

/// Returns the digits of `digest` and of its checksum in the first `params.chain_count()` bytes.
pub(crate) fn split_digits(params: TreeParams, digest: &Node) -> [u8; MAX_CHAIN_COUNT] {
    fn split_bytes<const DIGITS_PER_BYTE: usize>(digest: &Node, digits: &mut [u8]) {
        let w = 8 / DIGITS_PER_BYTE;
        for (byte, digits) in digest.iter().zip(digits.as_chunks_mut::<DIGITS_PER_BYTE>().0) {
            *digits = core::array::from_fn(|index| byte << (index * w) >> (8 - w));
        }
    }

    let (w, max_digit) = (params.w(), params.max_digit());
    let mut all_digits = [0; MAX_CHAIN_COUNT];
    let digit_count = (8 * params.hash().output_len()) >> w.trailing_zeros();
    let (digits, checksum_digits) = all_digits[..params.chain_count()].split_at_mut(digit_count);
    match w {
        1 => split_bytes::<8>(digest, digits),
        2 => split_bytes::<4>(digest, digits),
        4 => split_bytes::<2>(digest, digits),
        _ => split_bytes::<1>(digest, digits),
    }
    let mut checksum: u16 = digits.iter().map(|digit| u16::from(max_digit - digit)).sum();
    for digit in checksum_digits.iter_mut().rev() {
        *digit = checksum as u8 & max_digit;
        checksum >>= w;
    }
    all_digits
}

//! The only code of a signer that uses a one-time key. It needs a [`Binding`], checks the message
//! against it, and verifies each signature from the message before it returns it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use leafsign_flow::Permit;
use leafsign_lms::{
    Message, MessageHasher, SignError, Subtree, VerifyJob, sign_batch, verify_batch,
};
use leafsign_protocol::{KeyLeafIndex, MessageDigest, TreeLeafIndex};
use sha2::{Digest, Sha256};

use super::{SubtreeId, Tree, estimate_leaf_cost};
use crate::core::{Binding, Call, CallId, Client};

/// Signs each job's message, all in one pass over the hash lanes.
pub fn sign_messages(jobs: &[(&SignJob, &[u8])]) -> Vec<Result<Signature, SignJobError>> {
    let is_bound = |(job, message): &(&SignJob, &[u8])| {
        MessageDigest::from_message(message) == job.binding.get_message_digest()
    };
    if !jobs.iter().all(is_bound) {
        let sign_alone = |pair| match is_bound(pair) {
            true => sign_messages(&[*pair]).swap_remove(0),
            false => Err(SignJobError::WrongMessage),
        };
        return jobs.iter().map(sign_alone).collect();
    }

    let lms_jobs = jobs.iter().map(|(job, message)| job.to_lms_job(Message::Bytes(message)));
    let signatures = sign_batch(&lms_jobs.collect::<Vec<_>>());
    let verify_jobs = jobs.iter().zip(&signatures).map(|((job, message), signature)| {
        job.to_verify_job(Message::Bytes(message), signature.as_deref().unwrap_or_default())
    });
    let verdicts = verify_batch(&verify_jobs.collect::<Vec<_>>());
    (jobs.iter().zip(signatures).zip(verdicts))
        .map(|(((job, _), signature), verdict)| {
            let signature = signature?;
            verdict.map_err(SignError::SelfVerification)?;
            Ok(job.to_signature(&signature))
        })
        .collect()
}

/// One of the three hashes of a message that is signed in fixed memory. Each gets the same chunks,
/// from one read, so a changed file cannot get a leaf to sign other bytes.
pub struct StreamHasher(Hasher);

enum Hasher {
    Binding(Sha256),
    Signature(MessageHasher),
    /// Verification hashes the message itself, and checks its prefix against the signature.
    Verification(MessageHasher),
}

impl StreamHasher {
    pub fn update(&mut self, chunk: &[u8]) {
        match &mut self.0 {
            Hasher::Binding(hasher) => hasher.update(chunk),
            Hasher::Signature(hasher) | Hasher::Verification(hasher) => hasher.update(chunk),
        }
    }
}

/// A binding with everything that its signature needs, except the message.
#[derive(Clone)]
pub struct SignJob {
    pub(crate) call: Call,
    pub(crate) binding: Binding,
    pub(crate) tree: Arc<Tree>,
    pub(crate) subtree: Arc<Subtree>,
    /// `None` after [`Self::take_permit`].
    pub(crate) permit: Option<Permit>,
    /// With whose other work it takes turns in the pool.
    pub(crate) client: Client,
}

/// A verified signature.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Signature {
    /// The RFC 8554 HSS signature.
    pub bytes: Vec<u8>,
    /// Index of the leaf within the whole key.
    pub leaf_index: KeyLeafIndex,
    pub is_replayed: bool,
    pub hss_public_key: Bytes,
}

/// Why a job gave no signature. A retry of the request can succeed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SignJobError {
    #[error("the message differs from the binding's message_digest")]
    WrongMessage,
    #[error("cannot read the spooled message: {0}")]
    Read(io::ErrorKind),
    #[error(transparent)]
    Sign(#[from] SignError),
}

/// The end of a [`SignJob`], for [`crate::core::Input::SignJobsFinished`].
#[derive(Clone, Debug)]
pub struct SignReceipt {
    pub(crate) call: Call,
    pub(crate) subtree_id: SubtreeId,
    pub(crate) leaf_index: TreeLeafIndex,
    pub(crate) permit: Option<Permit>,
    pub(crate) error: Option<SignJobError>,
    pub(crate) is_abandoned: bool,
}

impl SignJob {
    pub fn get_call_id(&self) -> CallId {
        self.call.id
    }

    pub fn get_binding(&self) -> &Binding {
        &self.binding
    }

    /// Returns about how many hash compressions the job takes, besides those of its message.
    pub fn estimate_cost(&self) -> usize {
        estimate_leaf_cost(self.tree.secret.params())
    }

    /// Returns the job's part of the core's window, for [`crate::core::Input::SignJobDetached`].
    pub fn take_permit(&mut self) -> Option<Permit> {
        self.permit.take()
    }

    /// Starts to sign a message of any length. Different threads may update the hashers.
    pub fn create_hashers(&self) -> [StreamHasher; 3] {
        let create_hasher =
            || MessageHasher::new(&self.tree.secret, self.binding.get_leaf().leaf_index);
        let binding_hasher = Hasher::Binding(Sha256::new());
        [binding_hasher, Hasher::Signature(create_hasher()), Hasher::Verification(create_hasher())]
            .map(StreamHasher)
    }

    /// Signs the message that `hashers` have hashed.
    ///
    /// # Panics
    /// If `hashers` are not in the order of [`Self::create_hashers`].
    pub fn sign_stream(&self, hashers: [StreamHasher; 3]) -> Result<Signature, SignJobError> {
        let [Hasher::Binding(binding), Hasher::Signature(signing), Hasher::Verification(verifying)] =
            hashers.map(|hasher| hasher.0)
        else {
            panic!("hashers are not in the order of create_hashers");
        };
        if MessageDigest(binding.finalize().into()) != self.binding.get_message_digest() {
            return Err(SignJobError::WrongMessage);
        }
        let signature =
            sign_batch(&[self.to_lms_job(Message::Digest(&signing.finish()))]).swap_remove(0)?;
        verify_batch(&[self.to_verify_job(Message::Digest(&verifying.finish()), &signature)])[0]
            .map_err(SignError::SelfVerification)?;
        Ok(self.to_signature(&signature))
    }

    /// Ends a job that has not run, because its caller has gone.
    pub fn abandon(self) -> SignReceipt {
        SignReceipt { is_abandoned: true, ..self.into_receipt(None) }
    }

    /// Ends a job that has run.
    pub fn into_receipt(self, error: Option<SignJobError>) -> SignReceipt {
        let leaf_index = self.binding.get_leaf().leaf_index;
        let subtree_id = self.tree.locate_leaf(leaf_index);
        SignReceipt {
            call: self.call,
            subtree_id,
            leaf_index,
            permit: self.permit,
            error,
            is_abandoned: false,
        }
    }

    fn to_lms_job<'a>(&'a self, message: Message<'a>) -> leafsign_lms::SignJob<'a> {
        let leaf = self.binding.get_leaf();
        assert_eq!(leaf.tree_id, self.tree.id, "binding.tree_id differs from tree.id");
        leafsign_lms::SignJob {
            secret: &self.tree.secret,
            summary: &self.tree.summary,
            subtree: &self.subtree,
            leaf_index: leaf.leaf_index,
            message,
        }
    }

    fn to_verify_job<'a>(&'a self, message: Message<'a>, signature: &'a [u8]) -> VerifyJob<'a> {
        VerifyJob { public_key: &self.tree.public_key, message, signature }
    }

    fn to_signature(&self, lms_signature: &[u8]) -> Signature {
        let leaf = self.binding.get_leaf();
        let first_leaf = u64::from(leaf.tree_id.tree_index) << self.tree.secret.params().height();
        Signature {
            bytes: [&self.tree.hss_prefix, lms_signature].concat(),
            leaf_index: first_leaf + u64::from(leaf.leaf_index),
            is_replayed: leaf.is_replayed,
            hss_public_key: self.tree.hss_public_key.clone(),
        }
    }
}

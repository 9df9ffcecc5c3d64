//! LMS and HSS verification (RFC 8554 sections 4.6, 5.4.2 and 6.3). No input causes a panic.

use alloc::collections::BTreeMap;
use alloc::{vec, vec::Vec};
use core::ops::Range;

use crate::backend::{ChainBatch, HashBatch, Secrecy, for_each_group};
use crate::hash::{D_INTR, D_LEAF, D_PBLC, Node, encode_prefix, pad_node};
use crate::message::{DigestContext, split_digits};
use crate::{Backend, HashFamily, HssPublicKey, HssSignature, LmsPublicKey, LmsSignature};
use crate::{Message, MessageHasher, SignatureLevel, VerifyError};

/// Verifies an HSS signature of 1 to 8 levels.
pub fn verify_hss(public_key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), VerifyError> {
    verify_hss_batch(&[VerifyJob { public_key, message: message.into(), signature }])[0]
}

/// Verifies a bare LMS signature.
pub fn verify_lms(public_key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), VerifyError> {
    verify_batch(&[VerifyJob { public_key, message: message.into(), signature }])[0]
}

/// Verifies bare LMS signatures of any keys and parameter sets, and returns one result per job.
pub fn verify_batch(jobs: &[VerifyJob]) -> Vec<Result<(), VerifyError>> {
    Backend::detect().verify_batch(jobs)
}

/// Verifies HSS signatures of any keys and parameter sets, and returns one result per job.
///
/// An upper level that is byte for byte the same in several jobs is verified once.
pub fn verify_hss_batch(jobs: &[VerifyJob]) -> Vec<Result<(), VerifyError>> {
    Backend::detect().verify_hss_batch(jobs)
}

/// The inputs of one verification.
#[derive(Clone, Copy, Debug)]
pub struct VerifyJob<'a> {
    /// The encoded public key: bare LMS for [`verify_batch`], HSS for [`verify_hss_batch`].
    pub public_key: &'a [u8],
    /// The signed message.
    pub message: Message<'a>,
    /// The signature, in the same encoding as the key.
    pub signature: &'a [u8],
}

/// Verifies an HSS signature of a streamed message in fixed memory.
#[derive(Clone)]
pub struct HssVerifier<'a> {
    public_key: &'a [u8],
    signature: &'a [u8],
    hasher: MessageHasher,
}

impl<'a> HssVerifier<'a> {
    /// Parses `public_key` and `signature`.
    pub fn new(public_key: &'a [u8], signature: &'a [u8]) -> Result<Self, VerifyError> {
        Ok(Self {
            public_key,
            signature,
            hasher: MessageHasher::for_hss_signature(public_key, signature)?,
        })
    }

    /// Appends `bytes` to the message.
    pub fn update(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
    }

    /// Ends the message and verifies the signature.
    pub fn finish(self) -> Result<(), VerifyError> {
        let Self { public_key, signature, hasher } = self;
        let message = Message::Digest(&hasher.finish());
        verify_hss_batch(&[VerifyJob { public_key, message, signature }])[0]
    }
}

impl Backend {
    /// [`verify_batch`] on this back end.
    pub fn verify_batch(self, jobs: &[VerifyJob]) -> Vec<Result<(), VerifyError>> {
        let mut statements = Vec::with_capacity(jobs.len());
        let mut add_job = |job: &_| {
            statements.push(Statement::from_lms_job(job)?);
            Ok(statements.len() - 1)
        };
        let statement_indices: Vec<Result<usize, VerifyError>> =
            jobs.iter().map(&mut add_job).collect();
        let results = self.check_statements(&statements);
        statement_indices.into_iter().map(|index| results[index?]).collect()
    }

    /// [`verify_hss_batch`] on this back end.
    pub fn verify_hss_batch(self, jobs: &[VerifyJob]) -> Vec<Result<(), VerifyError>> {
        let mut statements = HssStatements::default();
        let ranges: Vec<_> = jobs.iter().map(|job| statements.add_job(job)).collect();
        let results = self.check_statements(&statements.distinct);
        let check_levels = |range: Range<usize>| {
            statements.indices[range].iter().try_for_each(|&index| results[index])
        };
        ranges.into_iter().map(|range| range.and_then(check_levels)).collect()
    }

    fn check_statements(self, statements: &[Statement]) -> Vec<Result<(), VerifyError>> {
        let mut results = vec![Err(VerifyError::RootMismatch); statements.len()];
        let get_params = |statement: &Statement| statement.signature.params();
        for_each_group(statements, get_params, |family, indices| {
            let group: Vec<&Statement> = indices.iter().map(|&index| &statements[index]).collect();
            let mut batch = HashBatch::new(self, family);
            let ots_keys = self.recover_ots_keys(family, &group, &mut batch);
            let roots = compute_roots(&group, ots_keys, &mut batch);
            for (&index, root) in indices.iter().zip(roots) {
                if root == pad_node(statements[index].public_key.root()) {
                    results[index] = Ok(());
                }
            }
        });
        results
    }

    /// Completes the chains of each statement, and returns the candidate one-time public keys (`Kc`).
    fn recover_ots_keys(
        self,
        family: HashFamily,
        statements: &[&Statement],
        batch: &mut HashBatch,
    ) -> Vec<Node> {
        let node_len = family.output_len();
        let chain_count =
            statements.iter().map(|statement| statement.signature.params().chain_count()).sum();
        let mut chains = ChainBatch::new(self, family, chain_count, Secrecy::Public);
        for Statement { public_key, signature, digest } in statements {
            let max_digit = signature.params().max_digit();
            let digits = split_digits(signature.params(), digest);
            let starts = digits
                .iter()
                .zip(signature.chain_values().chunks_exact(node_len))
                .map(|(&digit, value)| (digit, (max_digit - digit).into(), value));
            chains.push_leaf(&public_key.identifier(), signature.leaf_index(), starts);
        }
        let mut chain_ends = chains.finish();
        for Statement { public_key, signature, .. } in statements {
            let prefix = encode_prefix(&public_key.identifier(), signature.leaf_index(), D_PBLC);
            batch.push(&prefix, chain_ends.by_ref().take(signature.params().chain_count()));
        }
        batch.finish().collect()
    }
}

/// Hashes each one-time public key in `nodes` up its statement's authentication path.
fn compute_roots(
    statements: &[&Statement],
    mut nodes: Vec<Node>,
    batch: &mut HashBatch,
) -> Vec<Node> {
    let get_height = |statement: &Statement| statement.signature.params().height();
    let max_height = statements.iter().map(|statement| get_height(statement)).max().unwrap_or(0);
    for level in 0..=max_height {
        let has_level = |statement: &Statement| level <= get_height(statement);
        for (statement, node) in
            statements.iter().zip(&nodes).filter(|(statement, _)| has_level(statement))
        {
            statement.push_path_input(level, node, batch);
        }
        let active_nodes =
            statements.iter().zip(&mut nodes).filter(|(statement, _)| has_level(statement));
        active_nodes.zip(batch.finish()).for_each(|((_, node), parent)| *node = parent);
    }
    nodes
}

/// An unverified statement that `signature` signs `digest` under `public_key`.
struct Statement<'a> {
    public_key: LmsPublicKey<'a>,
    signature: LmsSignature<'a>,
    digest: Node,
}

impl<'a> Statement<'a> {
    fn new(level: SignatureLevel<'a>, message: Message) -> Result<Self, VerifyError> {
        let SignatureLevel { public_key, signature } = level;
        let context = DigestContext::for_verifying(&public_key, &signature);
        let digest = message.compute_digest(&context).ok_or(VerifyError::DigestMismatch)?;
        Ok(Self { public_key, signature, digest })
    }

    fn from_lms_job(job: &VerifyJob<'a>) -> Result<Self, VerifyError> {
        let public_key = LmsPublicKey::parse(job.public_key)?;
        Self::new(
            SignatureLevel::new(public_key, LmsSignature::parse(job.signature)?)?,
            job.message,
        )
    }

    /// Queues the input of the path's node at `level` (0 is the leaf), given the value below it.
    fn push_path_input(&self, level: u8, child: &Node, batch: &mut HashBatch) {
        let (params, identifier) = (self.signature.params(), self.public_key.identifier());
        let node_len = params.hash().output_len();
        let child = &child[..node_len];
        let leaf_number = (1 << params.height()) + self.signature.leaf_index();
        let Some(child_level) = level.checked_sub(1) else {
            return batch.push(&encode_prefix(&identifier, leaf_number, D_LEAF), [child]);
        };
        let sibling = &self.signature.path()[usize::from(child_level) * node_len..][..node_len];
        let is_left_child = (leaf_number >> child_level) & 1 == 0;
        let children = if is_left_child { [child, sibling] } else { [sibling, child] };
        batch.push(&encode_prefix(&identifier, leaf_number >> level, D_INTR), children);
    }
}

/// The statements of a batch of HSS signatures.
#[derive(Default)]
struct HssStatements<'a> {
    distinct: Vec<Statement<'a>>,
    /// For each level of each job in turn, the index of its statement in `distinct`.
    indices: Vec<usize>,
    /// The index in `distinct` of each upper level, by (signed key, signing key, signature).
    upper_levels: BTreeMap<[&'a [u8]; 3], usize>,
}

impl<'a> HssStatements<'a> {
    /// Adds the statements of `job`, and returns their range in `self.indices`.
    fn add_job(&mut self, job: &VerifyJob<'a>) -> Result<Range<usize>, VerifyError> {
        let signature = HssSignature::parse(&HssPublicKey::parse(job.public_key)?, job.signature)?;
        let start = self.indices.len();
        for [level, lower_level] in signature.levels().array_windows() {
            let lower_key = lower_level.public_key.as_bytes();
            let bytes = [lower_key, level.public_key.as_bytes(), level.signature.as_bytes()];
            match self.upper_levels.get(&bytes) {
                Some(&index) => self.indices.push(index),
                None => {
                    let index = self.add_statement(Statement::new(*level, lower_key.into())?);
                    self.upper_levels.insert(bytes, index);
                }
            }
        }
        self.add_statement(Statement::new(signature.bottom(), job.message)?);
        Ok(start..self.indices.len())
    }

    fn add_statement(&mut self, statement: Statement<'a>) -> usize {
        let index = self.distinct.len();
        self.distinct.push(statement);
        self.indices.push(index);
        index
    }
}

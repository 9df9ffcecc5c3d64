//! A tree whose root the key's public key certifies.

use bytes::Bytes;
use leafsign_lms::{
    HssPublicKey, LmsSignature, TreeError, TreeSecret, TreeSummary, VerifyError, encode_hss_prefix,
    verify_lms,
};
use leafsign_protocol::signer::{TreeMaterial, has_stored_leaves};
use leafsign_protocol::{TreeId, TreeLeafIndex};

use super::SubtreeId;

/// Checked tree material: `hss_prefix` followed by any valid signature under `public_key` is a
/// valid HSS signature of the key.
pub(crate) struct Tree {
    pub id: TreeId,
    pub secret: TreeSecret,
    pub summary: TreeSummary,
    /// The bare LMS public key of this tree.
    pub public_key: Vec<u8>,
    pub hss_prefix: Vec<u8>,
    /// The public key of the whole key.
    pub hss_public_key: Bytes,
}

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum MaterialError {
    #[error("its summary is malformed: {0}")]
    Summary(#[from] TreeError),
    #[error("the key's public key does not certify its root: {0}")]
    Certificate(#[from] VerifyError),
    #[error("its parameters, level count or tree index differ from those of the key")]
    Mismatch,
}

impl Tree {
    pub fn from_material(material: &TreeMaterial) -> Result<Self, MaterialError> {
        let secret = TreeSecret::from(&material.seed);
        let (params, key_params) = (secret.params(), material.key_params);
        let summary =
            TreeSummary::from_nodes(params, secret.identifier(), &material.summary_nodes)?;
        let public_key = summary.public_key();
        let key = HssPublicKey::parse(&material.public_key)?;

        let (level_count, tree_index) = match &material.certificate {
            Some(certificate) => {
                verify_lms(key.top().as_bytes(), &public_key, certificate)?;
                (2, LmsSignature::parse(certificate)?.leaf_index())
            }
            None if key.top().as_bytes() == public_key => (1, 0),
            None => return Err(VerifyError::RootMismatch.into()),
        };
        if params != key_params.bottom()
            || tree_index != material.tree_id.tree_index
            || [key.level_count(), key_params.level_count()] != [level_count; 2]
        {
            return Err(MaterialError::Mismatch);
        }
        let upper_level = material.certificate.as_deref().map(|bytes| (bytes, &public_key[..]));
        let hss_prefix = encode_hss_prefix(upper_level);
        // A copy, so that the tree does not keep the frame of `material` alive.
        let hss_public_key = Bytes::copy_from_slice(&material.public_key);
        Ok(Self { id: material.tree_id, secret, summary, public_key, hss_prefix, hss_public_key })
    }

    pub fn locate_leaf(&self, leaf_index: TreeLeafIndex) -> SubtreeId {
        let subtree_index = leaf_index >> self.secret.params().subtree_height();
        SubtreeId { tree_id: self.id, subtree_index }
    }

    pub fn has_stored_leaves(&self) -> bool {
        has_stored_leaves(self.secret.params())
    }

    pub fn get_memory_len(&self) -> usize {
        size_of::<Self>() + self.summary.memory_len() + self.hss_prefix.len()
    }
}

//! Nonces of readers, the tree that aggregates them, and the request that orders its root.
//!
//! A node hashes its children in ascending order, so a path needs no index, and the path in a tree
//! whose root is a nonce of another tree is the concatenation of both paths.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vidalia_types::{
    BlockDigest, Hash, Nonce, Operation, OperatorId, PublicKey, RequestBody, RequestId,
    RequestResult, Signer, compute_request_id, encode, hash_node, limits::FORMAT_VERSION,
};

use crate::{VerifyError, statement::check_path};

/// The signer that a nonce request names. Execution rejects `after` from any operator.
pub const NONCE_SIGNER: Signer = Signer::Operator(OperatorId(u16::MAX));

/// Shows that a block has a result whose request depends on the caller's nonce. It omits the nonce,
/// so that no verifier can take that from the proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct NonceProof {
    /// The siblings from the nonce up to the ordered root.
    #[cfg_attr(feature = "schema", schemars(with = "vidalia_types::schema::Path"))]
    pub siblings: Vec<Hash>,
    /// The key that signed the nonce request.
    pub key: PublicKey,
    pub result: RequestResult,
    /// The index and the path of `result` in the block's results tree.
    pub index: u64,
    #[cfg_attr(feature = "schema", schemars(with = "vidalia_types::schema::Path"))]
    pub path: Vec<Hash>,
}

/// Returns the body of the request that orders `root`.
pub fn build_nonce_body(root: Nonce, expires_at_ms: u64) -> RequestBody {
    RequestBody {
        format_version: FORMAT_VERSION,
        signer: NONCE_SIGNER,
        expires_at_ms,
        nonce: 0,
        operations: vec![Operation::After(RequestId(root.0))],
    }
}

fn hash_pair(first: &Hash, second: &Hash) -> Hash {
    hash_node(first.min(second), first.max(second))
}

impl NonceProof {
    /// Checks that `block` was proposed after `nonce` was drawn.
    pub(crate) fn check_nonce(&self, nonce: Nonce, block: &BlockDigest) -> Result<(), VerifyError> {
        let (results, leaf) = (&block.record.results, encode(&self.result));
        check_path("results", results, self.index, &leaf, &self.path)?;
        let siblings = self.siblings.iter();
        let root = siblings.fold(Hash(nonce.0), |node, sibling| hash_pair(&node, sibling));
        let body = encode(&build_nonce_body(Nonce(root.0), self.result.expires_at_ms));
        (compute_request_id(&block.registry_id, &self.key, &body) == self.result.request_id)
            .then_some(())
            .ok_or(VerifyError::WrongNonce)
    }
}

/// The tree of the nonces that share one ordered request, or one call of a mirror.
#[derive(Debug)]
pub struct NonceTree {
    /// From the nonces up to the root.
    levels: Vec<Vec<Hash>>,
}

impl NonceTree {
    /// # Panics
    /// If `nonces` is empty.
    pub fn new(nonces: impl IntoIterator<Item = Nonce>) -> Self {
        let mut level = Vec::from_iter(nonces.into_iter().map(|nonce| Hash(nonce.0)));
        assert!(!level.is_empty(), "a nonce tree needs a nonce");
        let mut levels = Vec::new();
        while level.len() > 1 {
            let parents = level.chunks(2).map(|children| match children {
                [left, right] => hash_pair(left, right),
                _ => children[0],
            });
            let parents = parents.collect();
            levels.push(std::mem::replace(&mut level, parents));
        }
        levels.push(level);
        Self { levels }
    }

    pub fn get_root(&self) -> Nonce {
        Nonce(self.levels[self.levels.len() - 1][0].0)
    }

    /// Returns the siblings of the nonce at `index`, from it upward.
    pub fn list_siblings(&self, index: usize) -> Vec<Hash> {
        let levels = self.levels.iter().enumerate();
        Vec::from_iter(levels.filter_map(|(depth, level)| level.get((index >> depth) ^ 1).copied()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lead_from_each_nonce_to_the_root() {
        for size in 1..=17 {
            let nonces = Vec::from_iter((0..size).map(|index| Nonce([index ^ 5; 32])));
            let tree = NonceTree::new(nonces.iter().copied());
            for (index, nonce) in nonces.iter().enumerate() {
                let siblings = tree.list_siblings(index).into_iter();
                let root = siblings.fold(Hash(nonce.0), |node, other| hash_pair(&node, &other));
                assert_eq!(root.0, tree.get_root().0, "nonce {index} of {size}");
            }
        }
    }
}

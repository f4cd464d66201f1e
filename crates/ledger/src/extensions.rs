//! The state that operation 9 of accounts needs: the system table, the block in execution, and the
//! inner requests, which have a result but are in no batch.

use vidalia_types::{
    AccountId, Block, Cause, DERIVED_KEY, Exclusions, Extension, Height, INNER_EXPIRY_MS,
    Operation, Outcome, PublicKey, ReceiptId, RegistryId, RequestId, RequestResult,
    build_inner_body, compute_request_id, encode, limits::MAX_BLOCK_BYTES,
};

use crate::{error::require, system_table::SystemTable};

/// Most bytes of the inner requests of one block. With them, its execution record still fits a peer
/// message beside its batches, and its changes still fit the 20 bits of a cursor.
const MAX_INNER_BYTES: usize = 1 << 20;
/// What an encoded `InnerRequest` has beside its body.
const INNER_OVERHEAD_BYTES: usize = 4 + 32 + 4;

/// The index of a rejected operation, and the reason.
pub(crate) type Rejection = (usize, Outcome);

/// The first receipt and the first account that a request created, or 0.
pub(crate) type FirstIds = (ReceiptId, AccountId);

/// A committed leg or derived request.
pub(crate) struct InnerResult {
    pub(crate) key: PublicKey,
    pub(crate) body: Vec<u8>,
    pub(crate) result: RequestResult,
}

#[derive(Clone, Copy)]
pub(crate) struct ExtensionSavepoint {
    inner_count: usize,
    inner_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Extensions {
    pub(crate) table: SystemTable,
    /// Whether the block in execution decodes operation 9 of accounts.
    pub(crate) is_active: bool,
    pub(crate) height: Height,
    pub(crate) timestamp_ms: u64,
    /// What the batches of that block leave of `MAX_BLOCK_BYTES`.
    unused_block_bytes: usize,
    pub(crate) exclusions: Exclusions,
    pub(crate) registry_id: RegistryId,
    /// Those since the last result, in order.
    pub(crate) inner_results: Vec<InnerResult>,
    /// The bytes of all inner requests of the block.
    inner_bytes: usize,
}

impl Extensions {
    pub(crate) fn new(registry_id: RegistryId) -> Self {
        Self {
            registry_id,
            ..Self::default()
        }
    }

    /// `payload_bytes` is the size of the batches of `block`.
    pub(crate) fn begin_block(
        &mut self,
        is_active: bool,
        (block, payload_bytes): (&Block, usize),
        excluded: &Exclusions,
    ) {
        self.unused_block_bytes = MAX_BLOCK_BYTES.saturating_sub(payload_bytes);
        (self.is_active, self.timestamp_ms, self.inner_bytes) = (is_active, block.timestamp_ms, 0);
        self.height = block.height;
        self.exclusions.clone_from(excluded);
        self.inner_results.clear();
    }

    pub(crate) fn decode_operation(&self, operation: &Operation) -> Option<Extension> {
        self.is_active
            .then(|| Extension::from_operation(operation))?
    }

    pub(crate) fn compute_request_id(&self, key: &PublicKey, body: &[u8]) -> RequestId {
        compute_request_id(&self.registry_id, key, body)
    }

    pub(crate) fn push_inner_result(&mut self, key: PublicKey, body: Vec<u8>, ids: FirstIds) {
        let result = RequestResult {
            request_id: self.compute_request_id(&key, &body),
            expires_at_ms: INNER_EXPIRY_MS,
            outcome: Outcome::Committed,
            operation_index: 0,
            first_receipt: ids.0,
            first_account: ids.1,
        };
        self.inner_bytes += INNER_OVERHEAD_BYTES + body.len();
        self.inner_results.push(InnerResult { key, body, result });
    }

    /// Records that the ledger has applied `operations` in the name of `signer`.
    pub(crate) fn push_derived_result(
        &mut self,
        signer: AccountId,
        cause: Cause,
        operations: Vec<Operation>,
    ) {
        let body = build_inner_body(signer, 0, &Extension::Derived(cause), operations);
        self.push_inner_result(DERIVED_KEY, encode(&body), FirstIds::default());
    }

    pub(crate) fn get_inner_bytes(&self) -> usize {
        self.inner_bytes
    }

    /// Returns whether the block can have a further derived request that no rejection can avoid. Such
    /// requests may also take the space that the batches leave in a peer message and in the cursors.
    pub(crate) fn has_inner_capacity(&self) -> bool {
        self.inner_bytes <= MAX_INNER_BYTES + self.unused_block_bytes
    }

    /// Checks the block's limit if inner requests have been added since they had `previous` bytes.
    pub(crate) fn check_inner_bytes(&self, previous: usize) -> Result<(), Rejection> {
        require(
            self.inner_bytes <= previous.max(MAX_INNER_BYTES),
            (0, Outcome::QuotaExceeded),
        )
    }

    #[inline]
    pub(crate) fn create_savepoint(&self) -> ExtensionSavepoint {
        ExtensionSavepoint {
            inner_count: self.inner_results.len(),
            inner_bytes: self.inner_bytes,
        }
    }

    pub(crate) fn roll_back(&mut self, savepoint: ExtensionSavepoint) {
        self.table.roll_back();
        self.inner_results.truncate(savepoint.inner_count);
        self.inner_bytes = savepoint.inner_bytes;
    }
}

//! What the `Authority` records would reject: recipients that require consent, and a delegate's
//! permissions and limit. The rules themselves are those of `vidalia_types`, which the ledger calls.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use vidalia_client::{Client, ProofTarget, ReadError};
use vidalia_types::{
    AccountId, Consent, DelegateState, Mass, Permission, SystemKey, SystemRecord, Unit,
    format_quantity,
};

const MAX_CONCURRENT_PROOFS: usize = 16;

/// The accounts, other than a signer, that require consent.
pub(crate) struct ConsentList(BTreeMap<AccountId, Consent>);

impl ConsentList {
    /// Proves the consent of each of `recipients` except `signer`, which needs none of its own.
    pub async fn fetch_consents(
        client: &Client,
        signer: AccountId,
        mut recipients: BTreeSet<AccountId>,
        target: ProofTarget,
    ) -> Result<Self, ReadError> {
        recipients.remove(&signer);
        let ids = Vec::from_iter(recipients);
        let ranges = ids.chunks(ids.len().div_ceil(MAX_CONCURRENT_PROOFS).max(1));
        let lists = try_join_all(ranges.map(|ids| fetch_range(client, ids, target))).await?;
        Ok(Self(lists.into_iter().flatten().collect()))
    }

    /// Returns why `recipient` refuses an operation of `kind` outside a deal.
    pub fn find_refusal(&self, recipient: AccountId, kind: Consent) -> Option<&'static str> {
        let message = "the account accepts this only in a deal that it signs; draft a deal, or ask it to end its `consent` requirement";
        (self.0.get(&recipient)?.overlaps(kind)).then_some(message)
    }
}

/// `ids` ascend. A proof also shows that no account up to its `next_key` has a record, so the number
/// of proofs does not grow with the accounts that have none.
async fn fetch_range(
    client: &Client,
    mut ids: &[AccountId],
    target: ProofTarget,
) -> Result<Vec<(AccountId, Consent)>, ReadError> {
    let mut consents = Vec::new();
    while let Some(&id) = ids.first() {
        let key = SystemKey::Authority(id);
        let proof = client.fetch_system_proof(key, target).await?;
        let authority = proof.find_record(key).and_then(SystemRecord::as_authority);
        consents.extend(authority.map(|authority| (id, authority.consent)));
        let next_key = proof.inclusion.map(|inclusion| inclusion.leaf.next_key);
        let Some(next_key) = next_key.filter(|next_key| *next_key > key) else {
            break;
        };
        ids = &ids[ids.partition_point(|id| SystemKey::Authority(*id) < next_key)..];
    }
    Ok(consents)
}

/// Returns why the delegate with `state` cannot sign, alone and at `now_ms`, requests that need
/// `permission` and have `request_masses`.
pub(crate) fn find_delegate_problem(
    state: &DelegateState,
    now_ms: u64,
    permission: Permission,
    request_masses: &[Mass],
) -> Option<String> {
    let delegate = &state.delegate;
    let problem = if request_masses.is_empty() {
        return None;
    } else if state.is_expired(now_ms) {
        "has expired".to_owned()
    } else if !delegate.operations.contains(&permission) {
        format!("lacks the operation `{permission}`")
    } else if delegate.approvals > 1 {
        format!(
            "needs {} approvals, so it signs only deals",
            delegate.approvals
        )
    } else {
        return find_limit_problem(state, now_ms, request_masses);
    };
    Some(format!("the signing delegate {problem}"))
}

/// Describes the excess if requests or legs with `masses` exceed the daily limit of `state` at `now_ms`.
pub(crate) fn find_limit_problem(
    state: &DelegateState,
    now_ms: u64,
    masses: &[Mass],
) -> Option<String> {
    let max_grams = state.delegate.max_daily_grams?;
    let charge = |state: DelegateState, mass: &Mass| state.charge_mass(now_ms, *mass);
    if masses.iter().try_fold(state.clone(), charge).is_some() {
        return None;
    }
    let used_grams =
        charge(state.clone(), &Mass::default()).map_or(max_grams, |state| state.used_grams);
    let grams = (masses.iter())
        .map(|mass| mass.round_up_to_grams().unwrap_or(u64::MAX))
        .fold(0, u64::saturating_add);
    let [limit, remainder, requested] =
        [max_grams, max_grams - used_grams, grams].map(|grams| format_quantity(grams, Unit::Gram));
    Some(format!(
        "the signing delegate has {remainder} of its daily limit of {limit} left, not {requested}"
    ))
}

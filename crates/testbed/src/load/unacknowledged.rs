//! What proofs show about the requests that got no acknowledgment. Each remains a miss.

use std::collections::{HashMap, HashSet};

use crate::recording::{History, WriteRecord};

/// Returns one record of each validly signed request of which no copy was acknowledged.
pub fn list_unacknowledged_requests(history: &History) -> Vec<&WriteRecord> {
    let mut requests: HashMap<_, _> = (history.writes.iter())
        .filter(|write| write.has_valid_signature && write.execution.is_none())
        .map(|write| (write.request_id, write))
        .collect();
    for write in history
        .writes
        .iter()
        .filter(|write| write.execution.is_some())
    {
        requests.remove(&write.request_id);
    }
    requests.into_values().collect()
}

/// Counts the unacknowledged requests whose receipt had no later version at a checkpoint after their expiry.
pub fn count_unapplied_requests(history: &History) -> usize {
    let requests = list_unacknowledged_requests(history);
    let ids: HashSet<_> = requests.iter().map(|write| write.receipt).collect();
    let mut proofs = HashMap::<_, Vec<_>>::new();
    for proof in history
        .proofs
        .iter()
        .filter(|proof| ids.contains(&proof.receipt.id))
    {
        proofs.entry(proof.receipt.id).or_default().push(proof);
    }
    let is_unapplied = |write: &&&WriteRecord| {
        (proofs.get(&write.receipt).into_iter().flatten()).any(|proof| {
            proof.period.get_end_ms() > write.expires_at_ms
                && proof.receipt.version <= write.version
        })
    };
    requests.iter().filter(is_unapplied).count()
}

#[cfg(test)]
mod tests {
    use vidalia_types::{AccountId, Height, Outcome, Period, ReceiptId, RequestId};

    use super::*;
    use crate::recording::{Change, Execution, ProofRecord, ReceiptState};

    #[test]
    fn count_request_only_with_an_unchanged_version_after_its_expiry() {
        let mut history = History::default();
        // Receipt 0 is unchanged, 1 has changed, 2 has an early proof, and a copy on 3 is acknowledged.
        for (index, period, version) in [(0, 5, 7), (1, 5, 8), (2, 4, 7), (3, 5, 7)] {
            let (id, holder) = (ReceiptId(index.into()), AccountId(0));
            let write = WriteRecord {
                request_id: RequestId([index; 32]),
                signer: holder,
                receipt: id,
                version: 7,
                change: Change::Transfer(AccountId(1)),
                has_valid_signature: true,
                expires_at_ms: Period(4).get_end_ms() + 1,
                sent_ms: 0,
                finished_ms: 0,
                execution: None,
            };
            let execution = (index == 3).then_some(Execution {
                height: Height(1),
                index: 0,
                outcome: Outcome::NotHolder,
            });
            history
                .writes
                .extend([WriteRecord { execution, ..write }, write]);
            history.proofs.push(ProofRecord {
                period: Period(period),
                root: Default::default(),
                height: Height(1),
                receipt: ReceiptState {
                    id,
                    version,
                    holder,
                    pledgee: None,
                },
            });
        }
        assert_eq!(list_unacknowledged_requests(&history).len(), 3);
        assert_eq!(count_unapplied_requests(&history), 1);
    }
}

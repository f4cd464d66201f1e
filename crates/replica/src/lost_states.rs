//! Drops what peers send of the blocks that a restart has declared lost. Their group signatures stay
//! valid, so one peer could otherwise make every operator distrust its state or install theirs.

use vidalia_checkpoint::{Message as SigningMessage, Statement};
use vidalia_types::{Exclusions, Period, Queue};

use crate::{Message, value_file::StoredValue};

/// An operator that has lost its state still needs them to choose a snapshot.
impl StoredValue for Exclusions {
    const FILE_NAME: &'static str = "exclusions.public";
    const FORMAT_VERSION: u32 = 1;
    const QUEUE: Queue = Queue::Secrets;
}

/// Removes from `message` the signatures and snapshots that `get_exclusions` rules out.
pub(crate) fn remove_lost_states(
    message: &mut Message,
    get_exclusions: impl FnOnce() -> Exclusions,
) {
    match message {
        Message::Signing(SigningMessage::Signatures(signatures)) => {
            let exclusions = get_exclusions();
            signatures.retain(|signed| match signed.statement {
                Statement::Checkpoint { period, .. } => !exclusions.contains_period(period),
                Statement::Block(digest) => !exclusions.is_lost_state(
                    digest.record.height,
                    Period::from_timestamp(digest.record.timestamp_ms),
                ),
            });
        }
        Message::Sync(vidalia_sync::Message::Offers(offers)) => {
            let exclusions = get_exclusions();
            offers.retain(|offer| {
                (offer.checkpoint).is_none_or(|checkpoint| {
                    !exclusions.is_lost_state(offer.summary.height, checkpoint.period)
                })
            });
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::{Exclusion, Height};

    use super::*;

    #[test]
    fn write_and_read_file_of_format_version_1() -> vidalia_storage::StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/exclusions.public");
        let exclusion = Exclusion {
            height: Height(1),
            timestamp_ms: 2,
            periods: Period(3)..Period(4),
        };
        crate::value_file::check_format(Exclusions(vec![exclusion]), expected)
    }
}

//! The pages of history that peers serve.

#[allow(dead_code, reason = "the target uses a subset")]
#[path = "../../sync/tests/sync/source.rs"]
mod fixture;

use std::sync::Arc;

use vidalia_crypto::Bls;
use vidalia_storage::{LogReader, Record};
use vidalia_sync::{Action, Item, Message, RepairClient, SyncServer};
use vidalia_types::{FRONTIER_INTERVAL, Height, Now, OperatorId, Recipient, encode};

use self::fixture::{Disk, Source};
use super::Target;

/// Returns a copy of the log on `disk` after a peer has answered each request for a page with `bytes`.
fn backfill_page(source: &Source, disk: &Disk, bytes: &[u8]) -> LogReader {
    let (disk, reader) = (disk.copy_files(), source.ledger.get_reader());
    let log = disk.open_log().get_reader();
    let mut client = RepairClient::new(
        disk.context,
        Arc::new(Bls),
        OperatorId(0),
        &reader,
        log.clone(),
        true,
        [0; 32],
    );
    client.set_governance(&source.ledger.get_governance());
    for monotonic_ms in (0..8).map(|index| 10 * index) {
        let now = Now {
            monotonic_ms,
            ..Now::default()
        };
        for action in client.poll_actions(now) {
            match action {
                Action::Run(job) => client.handle_completion(now, job.run()).unwrap(),
                Action::Send {
                    to: Recipient::Operator(peer),
                    message: Message::Request(item),
                } => {
                    let bytes = Some(match item {
                        Item::HistoryStart(_) => encode(&vec![Height(1)]),
                        _ => bytes.to_vec(),
                    });
                    client.handle_message(now, peer, Message::Response { item, bytes });
                }
                _ => {}
            }
        }
    }
    log
}

/// A page yields the original blocks and execution records, or none.
pub fn build_history_target() -> Target {
    let (start, end) = (Height(FRONTIER_INTERVAL - 1), Height(FRONTIER_INTERVAL + 1));
    let mut source = Source::create_with_snapshot();
    while source.ledger.get_position().height < end {
        source.issue_receipts(1);
    }
    let (original, disk) = (source.log.get_reader(), source.disk.copy_files());
    disk.open_log()
        .append(&[Record::Diverged(start..end)], true)
        .unwrap();
    let mut server = SyncServer::new(source.disk.context.clone());
    server.set_log(original.clone());
    let (Some(Message::Response { bytes, .. }), _) = server
        .build_job(
            0,
            vidalia_types::OperatorId(0),
            Message::Request(Item::History { start, end }),
        )
        .run()
    else {
        unreachable!("a request gets a response");
    };
    Target::new(bytes, move |input| {
        let log = backfill_page(&source, &disk, input);
        for height in (log.get_first_height().max(start).0..end.0).map(Height) {
            let [actual, expected] = [&log, &original].map(|log| {
                (
                    log.read_block(height).unwrap().map(|(block, _)| block),
                    log.read_batches(height).unwrap(),
                    log.read_execution(height).unwrap(),
                )
            });
            assert_eq!(actual, expected);
            // The original log has no certificates. The backfill takes that of the grandchild.
            if let Some((_, Some(certificate))) = log.read_block(height).unwrap() {
                let (grandchild, _) = original.read_block(Height(height.0 + 2)).unwrap().unwrap();
                assert_eq!(certificate, grandchild.parent);
            }
        }
        log.find_last_gap().is_none()
    })
}

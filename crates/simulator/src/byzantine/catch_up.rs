//! Forged responses to peers that catch up.

use std::sync::Arc;

use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_sync::catch_up;
use vidalia_types::{Height, Now, Period};

use super::messages::{Outgoing, get_body_mut};
use crate::CatchUpForgery;

/// Faulty operators change their tactic together at this interval.
const TACTIC_INTERVAL_MS: u64 = 1_500;
const HEIGHT_EXAGGERATION: u64 = 1_000_000;

pub(super) fn falsify_message(forgery: CatchUpForgery, now: Now, outgoing: &mut Outgoing) {
    let tactic = now.unix_ms / TACTIC_INTERVAL_MS;
    match forgery {
        CatchUpForgery::FalseHeight => falsify_heights(tactic, &mut outgoing.message),
        CatchUpForgery::CorruptOrStalledStateChunks => {
            if corrupt_response(&mut outgoing.message) && tactic.is_multiple_of(2) {
                outgoing.recipients.clear();
            }
        }
    }
}

/// Claims heights that are slightly too high, far too high, the greatest possible, or 0.
fn falsify_heights(tactic: u64, message: &mut Message) {
    let falsify = |value: u64| match tactic % 4 {
        0 => value.saturating_add(2),
        1 => value.saturating_add(HEIGHT_EXAGGERATION),
        2 => u64::MAX,
        _ => 0,
    };
    if let Some(Body::Progress(progress)) = get_body_mut(message) {
        progress.committed_height = Height(falsify(progress.committed_height.0));
        progress
            .held_sequences
            .iter_mut()
            .for_each(|sequence| *sequence = falsify(*sequence));
    }
    match message {
        Message::Sync(vidalia_sync::Message::Offers(offers)) => {
            for offer in offers {
                offer.summary.height = Height(falsify(offer.summary.height.0));
                if let Some(checkpoint) = &mut offer.checkpoint {
                    checkpoint.period = Period(falsify(checkpoint.period.0));
                    checkpoint.root = offer.summary.compute_root();
                }
            }
        }
        Message::CatchUp(catch_up::Message::Blocks { page, .. }) => page.blocks.clear(),
        _ => {}
    }
}

/// Returns whether `message` serves state or history, after altering what it serves.
fn corrupt_response(message: &mut Message) -> bool {
    let flip_bit = |bytes: &mut [u8]| bytes.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1);
    match message {
        Message::Sync(vidalia_sync::Message::Response {
            bytes: Some(bytes), ..
        }) => flip_bit(bytes),
        Message::CatchUp(catch_up::Message::Batches { batches, .. }) => batches
            .iter_mut()
            .for_each(|batch| flip_bit(&mut batch.payload)),
        Message::CatchUp(catch_up::Message::Blocks { page, .. }) => {
            page.blocks
                .iter_mut()
                .rev()
                .take(1)
                .for_each(|block| Arc::make_mut(block).timestamp_ms += 1);
        }
        _ => return false,
    }
    true
}

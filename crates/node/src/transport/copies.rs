//! Recognizes the second copy of a control message that was sent on two connections.

use std::{collections::VecDeque, num::NonZeroU32};

/// Precedes each message on a control connection. Both copies have the same one, and a message
/// that never has a copy has `None`. Content cannot serve instead, because the protocols resend messages.
pub type CopyId = Option<NonZeroU32>;

/// A copy that trails its original by more messages is delivered again, which the protocols tolerate.
const MAX_UNPAIRED_IDS: usize = 512;

/// The ids of one peer of which exactly one copy has arrived, oldest first.
#[derive(Default)]
pub struct CopyFilter(VecDeque<NonZeroU32>);

impl CopyFilter {
    /// Returns whether this is the first arrival of the message with `id`.
    pub fn record_arrival(&mut self, id: CopyId) -> bool {
        let Some(id) = id else {
            return true;
        };
        if let Some(index) = self.0.iter().rposition(|other| *other == id) {
            self.0.remove(index);
            return false;
        }
        if self.0.len() == MAX_UNPAIRED_IDS {
            self.0.pop_front();
        }
        self.0.push_back(id);
        true
    }
}

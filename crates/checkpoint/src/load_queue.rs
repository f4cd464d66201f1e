//! Old subjects that wait to be read from the log, in one queue for each requester.

use std::collections::{BTreeMap, VecDeque};

use vidalia_types::OperatorId;

use crate::{MAX_MESSAGE_ITEMS, Subject};

/// Most waiting subjects of one requester; a further one is dropped, and the requester repeats it.
const MAX_QUEUED_SUBJECTS: usize = 2 * MAX_MESSAGE_ITEMS;

#[derive(Default)]
pub(crate) struct LoadQueue {
    queues: BTreeMap<OperatorId, VecDeque<Subject>>,
    /// The requesters with a queue, the next one to be served first.
    order: VecDeque<OperatorId>,
}

impl LoadQueue {
    /// Returns whether `subject` is in the queue of `requester` afterwards.
    pub(crate) fn push_subject(&mut self, requester: OperatorId, subject: Subject) -> bool {
        let queue = self.queues.entry(requester).or_insert_with(|| {
            self.order.push_back(requester);
            VecDeque::new()
        });
        if queue.len() < MAX_QUEUED_SUBJECTS && !queue.contains(&subject) {
            queue.push_back(subject);
        }
        queue.contains(&subject)
    }

    /// Removes one subject, in round-robin order of the requesters.
    pub(crate) fn pop_subject(&mut self) -> Option<Subject> {
        let requester = self.order.pop_front()?;
        let mut queue = self.queues.remove(&requester)?;
        let subject = queue.pop_front();
        if !queue.is_empty() {
            self.queues.insert(requester, queue);
            self.order.push_back(requester);
        }
        subject
    }
}

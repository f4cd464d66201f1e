//! The requests behind the results of a logged block.

use crate::{Batch, ExecutionRecord, Outcome, RawRequest, split_payload};

impl ExecutionRecord {
    /// Iterates over the request and the outcome of each result of the block that has `batches`.
    pub fn iterate_requests<'a>(
        &'a self,
        batches: impl IntoIterator<Item = &'a Batch>,
    ) -> impl Iterator<Item = (RawRequest<'a>, Outcome)> {
        let mut submitted = (batches.into_iter())
            .flat_map(|batch| split_payload(&batch.payload).flatten())
            .zip(&self.outcomes)
            .filter_map(|(bytes, outcome)| RawRequest::parse(bytes).ok().zip(*outcome));
        let mut inner = self.details.get_inner_requests().iter().peekable();
        (0..).map_while(
            move |index| match inner.next_if(|next| next.result_index == index) {
                Some(next) => Some((
                    RawRequest::from_unsigned(&next.key, &next.body),
                    Outcome::Committed,
                )),
                None => submitted.next(),
            },
        )
    }
}

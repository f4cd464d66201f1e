# Others can fill the inner requests of a block (open)

**Finder.** A model that read the code.

**Symptom.** After about 3,000 deals in one block, the submission of a locked deal gets `quota_exceeded`. The deal stays open, and a later
submission commits unless the flood lasts until the deadline.

**Cause.** A block has at most 1 MiB of inner requests, and gives them out in order.

**Options, none of which was built.** The limit cannot rise, because the changes of a full block then overflow the 20 bits of a cursor.
A part that is reserved for locked deals is filled by locking first, and one for each lane or sender by using more of them. Only a
limit in proportion to each request's own bytes would end it, and that changes how batches are weighed.

**Test.** `commit_a_locked_deal_after_others_have_filled_the_inner_requests` is an expected failure.

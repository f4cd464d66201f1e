# Keeping history through damage, outages and changes of operators

**Problem.** In release 0.1.0, replacing all four operators lost most transfers of a receipt; 20 checkpoints existed nowhere after an outage and a series of wipes; a flipped bit in the active segment, a lost `Executed` frame or an overwritten segment was never repaired; one flipped bit made an operator abstain although its last vote was intact; and history named a wrong account when a site was added in the same block.

In each table only the chosen option was built; the figures of the others are computed.

## Ids come from execution

History counted the accounts that a block opened, and did not know that the approval of a site opens one too.

| Option | Cost |
|---|---|
| Store every `RequestResult` | 54 bytes for each request, about 40% more log |
| Store the changes themselves | More again, and they prove nothing |
| Store only the fields that requests and outcomes do not give | Chosen. Nothing for a transfer, 17 bytes for a request that creates something or fails after its first operation |

With them, every leaf of a results tree can be rebuilt, which verification of a page and acknowledgments of old requests both need.

Old logs lack two things: which approval added a site, and the operation index of a rejection.

| Option | Result |
|---|---|
| Execute again from the genesis | Exact, but needs a second state in memory and an unpruned log. |
| Skip the ids of the ledger's warehouses | Exact for opened accounts, but gives neither the approval nor the leaves, and makes history depend on a loaded ledger. |
| Search until the results have the stored root | Chosen. Whatever it returns is proved. |

The search tries the fewest deviations first, and only the last approval of each proposal. It is exponential in the rejections that failed after their first operation: two requests of 3 and 20 operations beside four proposals are found, four of 200 are not. The next block's account count then decides the ids if no approval or every one added a site. In the remaining case a query fails rather than guesses.

## One honest holder

Execution records were outside the hash chain, so `f + 1` current members had to agree on them. The state has the head of the blocks tree, but a frontier can only be extended, and the backfill runs downward.

| Option | Result |
|---|---|
| Fetch all block records from height 1, then compare the head | One faulty peer wastes the whole transfer, and it fails if the oldest blocks are gone. |
| Store the tree in its own file | A second format with its own gaps and repair. |
| A frontier in each execution record | About 450 bytes a block after a year |
| A frontier in every 16th | Chosen. About 28 bytes a block, and at most 16 reads for the frontier at any height |

The agreement of `f + 1` remains only for old records that hashes cannot prove.

## Checkpoints

Nothing says which periods were signed, so a page without a checkpoint cannot be refused. Requiring one for each period would stop the backfill at the first outage. Checkpoints therefore left the pages: one mechanism lists the periods that the log lacks, whatever the cause, and asks all members. A quorum's answers end the wait, not the search, because the only honest holder may be the one that is offline. A fixed retry of 5 s would have cost 100 operators 2,000 requests a second for the periods before the founding, so the pause grows to 10 minutes.

## The switch

A deadline cannot protect a backfill that takes days. The first idea, that newcomers report late, fails when operators are replaced one at a time: the others form the quorum, the deadline passes, and after enough changes nobody has finished. So every recipient withholds its report, and the quorum itself is the guarantee. Only ceremonies that remove a member wait, so that a backfill never delays the recovery of a share.

History that a quorum lacks must not block a removal for ever, and a faulty sole holder must not block its own removal by sending single blocks. Only full pages extend the timeout. Such a holder could still take about 40 s for each full page, which [a review](../bugs/reviews/seam-reviews.md) measured as a delay of 0.8 times the age of the history. A gap that a quorum lacks now has one deadline for the report, which no page extends.

Pruning members report at once, and nothing on the ledger says who prunes. If they and the faulty members form a quorum, only the deadline protects the history. Letting them wait for the other recipients' word would have let one faulty recipient block every removal.

## One-block pages

The pause was 250 ms for each page and the quickest peer was preferred, so one-block pages gave 4 blocks a second. The pause now follows the bytes, and a short page is a failure in the peer score. With three of nine peers sending one-block pages at once and the others answering after 200 ms, 579 blocks are stored within 2 s of simulated time.

## Damage

Each kind of damage had its own path to a repair, or none. Now a read that finds no intact copy of something that the catalog lists makes it a gap. Only the record is lost, not its segment.

Recovery stopped at the first invalid frame. It now searches for the next valid one.

- Following the stated length alone was rejected: a flipped length bit can land on a later frame and skip the last vote. The search goes byte by byte, and the stated length only shows that the damaged frame was no safety state.
- The checksum has no key, so a client can put a valid frame for a guessed offset into a request. The search refuses a position within a batch that a `Block` entry names. A secret salt for each segment would also cover the case in which that entry is damaged too, but would not protect existing logs.
- A lost `Diverged` entry or initial summary makes void execution records readable again until they have been backfilled. Backfilled records take precedence, so this needs a divergence and damage to that entry within one backfill.

`EIO` on a read is corruption. A detached device gives it for every sector, and an operator would then have removed its own active segment as empty, so more than 256 unreadable sectors end the process instead.

## A survey that ended before the holders had answered

A short page restarts the survey of holders. So that short pages extend no timeout, the new survey
inherited the start time of the first one. After 5 s it therefore ended as soon as a quorum had denied,
with no claim yet, and the gap counted as unavailable: `wait_for_claims_again_after_each_short_page`
reported complete history at height 574 of 600. Now each survey waits its own 5 s for claims, and only
the claim timeout counts from the first one.

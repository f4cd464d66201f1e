# Searches of the model checks

These are the searches and their sizes during the development of release 0.3.0.

## Consensus, restarts and handovers

`crates/consensus/tests/model` searches every reachable state of four operators, one of them Byzantine, under the
production rules of `vidalia_consensus::safety`. Six searches cover up to 3 views, 8 rounds per view,
2 power losses, a lost disk, an epoch switch and a newcomer, in 1.7 million states. The invariants are agreement,
one certificate per round, and that no operator contradicts a vote that it sent. 13 mutations of the
rules are refuted. Another search, with one mutation, shows that honest operators which restore only their logs keep every signed block.
Seven more cover reboots and the witness.
The journal has the bounds of each search.
Six more searches cover restart documents, in 3.2 million states with 9 mutations.
They also check that the honest administrators can resume.
One search, with six mutations, covers the cancellation of a ready switch across views and a restart.
`crates/guard/tests/handover` searches `ChainGuard` under the handover rules with three documents, lost data and crashes, in
3.8 million states each with and without declared losses. At most one committee signs, no handover confirms a lost snapshot, the honest members can always resume, and 13 mutations are refuted.

## The witness

`crates/guard/tests/witness` searches four operators on the production `ChainGuard` and voting rules. Leaders are arbitrary, shares and endorsements
stay in flight for ever, and a restore returns to the first start. No commits may conflict, and no complete document may omit a signed block.

| Search | Certificates | Reboots | States |
|---|---|---|---|
| One proposal's votes stay in flight | 4 | 2 | 63,215 |
| Confirmed operators confirm others | 5 | 3 | 110,400 |
| A start without the data volume or on a damaged log, then with the intact or an older log | 4 | 2 | 11,277 |
| A restart document | 2 | 3 | 11,775 |
| A document and final blocks | 2 | 2 | 30,920 |
| Restores to the previous epoch, whose other members still answer | 4 | 2 | 44,596 |
| A Byzantine member, and a reboot without a restore | 4 | 1 | 46,427 |

Each has two views, and delivers the two answers of a confirmation in one step. Twelve weakenings of the rules are refuted, and so is a restore beside a Byzantine member.

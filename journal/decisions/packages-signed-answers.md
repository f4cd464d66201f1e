# Signed answers and version ages in the packages

**Problem.** The packages counted URLs. Against a proxy of one member that listed only itself, once or four times, both packages of
0.2.0 returned an empty feed, denied an existing receipt, and reported a committed transfer as refused. With operators' times 3 s ahead
of the block times, both released a pledge that had committed after the release began. `test_forged_list.py` and
`test_keep_backdated_pledge_that_commits_after_release_began` show these six failures with the old packages.

**Design.** `FailoverDriver` runs an exchange with one list of URLs, and tells the caller which member signed each response.
`OperatorPool` proves the committee, chooses the list, and repeats a refused read with nonces. `VersionQuery` decides a receipt's prior
version without I/O. They replace the roster, the separate signature of lookups, and the dating of pledges by titles, feeds and block times.

## Options

| Question | Tried | Result |
|---|---|---|
| Who confirms a refused write? | The client's own check, as in Rust | Not built: two more request decoders, and Ed25519 libraries that differ from the operators' on edge cases. |
| | A second exchange after the first has ended | One pending request of the page kept the first open until the timeout, so the refusal became an unknown outcome. |
| | Repeat the open requests with a nonce at the first agreed refusal | Kept. A refused request is uploaded twice. |
| When does a read turn to nonces? | At the first error | One faulty operator would make every proof depend on the committee. |
| | At `f + 1` errors | A sole holder of history became unusable in a halt with less than a quorum, which cannot prove its committee. Found by reading. |
| | The old rule of agreement, counting URLs | Kept. A lookup of an unknown request asks a quorum twice. |
| How is an uncertain age asked again? | The failover policy's own repetition | It asks again only when no operator is left to call, and one that is down always is. With two of four silent, the read also never saw its 3 s pass. |
| | Rounds of 3 s, doubling | Kept. Reports survive a round, and an undecided receipt holds up the others of its page for one round. |
| Who sends the page of an agreed digest? | The listed operators | An operator that listed only itself made the read fail. The call now goes where the digest's did. |
| Where does a poll learn of suspensions? | A batch proof of one receipt for each site | Worked without a new route, but costs about 2 KB for each site at each poll. |
| | The signed list of suspended sites | Kept. |
| How does a poll report them? | As changes or mismatches | Not built: programs for 0.2.0 compare both lists, and a suspension has no request id in the feed. |

The time of arrival is that of the last byte. A proxy could send a response head early and fetch the body later.

## Cost

Ten operators of a debug build on loopback, 1,000 receipts, a 32-core AMD EPYC machine at a load average of 20 to 60. The packages of
0.2.0 and the new ones ran alternately against the same operators, three processes each with three calls of each kind, 50 ms apart. Cells have
the median and the maximum in ms, then the median CPU time in ms. The last row has one call for each process.

| Call | HTTP calls | JavaScript 0.2.0 | JavaScript | Python 0.2.0 | Python |
|---|---|---|---|---|---|
| First transfer | 8, 8 | 297, 307; 54 | 303, 311; 82 | 284, 337; 27 | 199, 304; 25 |
| First live proof | 5, 8 | 1,221, 1,538; 54 | 710, 1,598; 89 | 1,308, 1,531; 21 | 820, 1,620; 27 |
| Named proof | 1, 1 | 4, 9; 4 | 4, 5; 5 | 4, 8; 3 | 4, 7; 3 |
| Unknown receipt | 4, 8 | 10, 16; 11 | 20, 25; 17 | 9, 15; 8 | 21, 23; 18 |
| Feed page | 6, 6 | 13, 17; 12 | 15, 20; 15 | 18, 35; 14 | 16, 27; 16 |
| Release just after the pledge | 26, 11 | 1,655, 1,744; 185 | 239, 356; 59 | 1,651, 1,748; 79 | 243, 251; 31 |
| Release 8 s after the pledge | 13, 11 | 334, 349; 112 | 260, 301; 63 | 245, 247; 39 | 244, 257; 38 |

The live proofs are not faster: the script's earlier steps set their phase within the period. The first transfer makes the same calls as
before, and its higher CPU time in JavaScript was not traced. By extrapolation from 0.24, 1.6 and 0.06 ms for each signature, 34 answers
cost 8 ms in Node.js, 55 ms with the library that browsers use, and 2 ms in Python. Nothing was measured on 100 operators or a slow link.

## After a fork

A forked Python client shared its parent's sockets. Dropping only the connection pools would leave locks, permits and workers that
belong to threads which the child lacks. The child therefore rebuilds all of the client's readers, and keeps only the newest known period.

# Attempts to forge block proofs

A model that wrote none of this code reviewed it for about 20 minutes. This is no outside audit. It read the Rust, JavaScript and Python verifiers and
clients, the mirror, the page and the number index, and ran lying proxies in front of four local operators.

## Found: a list showed the same grain twice

Proofs under one nonce may be of different blocks. A holder proved receipt 5 with a buyer's nonce, split it, and proved both parts with that nonce.
`verify --holder 5 --unencumbered` accepted the list of three: 45,456 kg, where 22,728 kg existed. That needs no faulty operator. A proxy that repeats its first page
did the same to a live read of over 256 receipts.

| Option | Remark |
|---|---|
| Require one block | A live read sends one call for each 256 receipts, and an operator pins at most 4,096 under one nonce request. |
| Require each id to exist in every block | Chosen. Parts exist only once their parent has retired, so no list has both as active. |

A list still does not show that its receipts were held at one time, only that each was held after the nonce was drawn. Only a pledgee can end its pledge, so
its own check loses nothing. A batch proof or a portfolio is of one state.

## Found: a first write could name the wrong request

After an error, a first write signed again if the measured offset was at least its lifetime, as if the first request could not have executed. But the offset may be
1 s too large, a block's timestamp may be four leader timeouts late, and a clock may step. Both requests name one version, so nothing applied twice. But if the first had
committed and the second got no answer or was interrupted, the error named only the second, whose lookup says rejected or expired.

A margin would have to cover the longest leader timeout. A client now signs again only after `f + 1` members sign that the first request expired without executing.
The outcome of the second is then that of the write, also a rejection, which used to be reported as unknown. If that history is pruned, the error names the first request.

## Forgeries that failed

A receipt was pledged and then released. All four operators' proxies lied, to a collateral check by nonce in the command line, the mirror (both use the Rust client), Python and
JavaScript. The clocks of the packages stood at the time of the pledge. An honest answer and an honest nested nonce tree were the controls, and showed the release.

| Answer | Refused for | Also on the page |
|---|---|---|
| The pledge's proof, with another nonce or with none | the nonce | yes |
| That proof with the old or the caller's nonce as a sibling, or with the caller's as the key | the nonce | |
| The old block with the new nonce proof; also with the new results tree | the results path; the signature | |
| The new block with the old pages; also with the old state; also with the old digest | the receipts path; the state root; the signature | the second |
| Another pledged receipt, a further one, or none | the set of receipts | the first |
| A smaller receipts tree, as a false "unknown receipt" | the state root | yes |
| No terms, no sites, an empty page, or an edited pledgee | a path | |
| The old and the new page, or a truncated body | the encoding | |

These were only read, beside their existing tests: an idle registry, a suspended site, saved files, and disguise as a checkpoint proof. Every client draws its nonce from a
cryptographic generator, so an operator cannot order it ahead. Taking a nonce for an inner node needs a preimage of SHA-256. A caller that passes the same `--nonce` twice can get
the first answer again, and a read by height with a slow clock can get an old block that includes that height. Both are the specified rules.

## Receipt numbers and listings

| Attempt | Result |
|---|---|
| Eight clerks issue 91 numbers in four spellings for 75 s. 374 commands finish, and 124 are killed. One operator is frozen for 10 s, one is killed, and one restarts without its data. | The export has each number once, and all reports of a number name one receipt. |
| All four members sign an export's ids with one omitted, replaced or repeated, or with none | Refused by the proved totals or the order. |
| The same for a portfolio | Python refuses. The command line returned all ten receipts, probably from the members' own URLs. |

That run wrote no index file, which needs 1,048,576 terms, so damaged and outdated files were only read in the code. A lookup is one statement, "no serial below
`next_serial` has this fingerprint", and the request issues exactly that serial. A lagging member therefore causes a refusal or `wrong_serial`, not a repeated number.

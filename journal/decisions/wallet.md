# A wallet in a web page

## Problem

A farmer could not sell or pledge without a Linux command line. A phone adds three hazards that the command line
does not have: the page can close at any moment, two tabs share one key, and the clock is whatever the user set.

## Decisions

| Question | Options | Choice |
|---|---|---|
| One page or two | The verification page runs from a file and takes a registry from local storage. Both are unsafe beside a key: local files can share an origin, and any script of an origin can use its keys. | A second file with a pinned registry, which refuses `file:` and frames |
| Key | A passkey signs its own envelope, not plain Ed25519. A seed from a passkey's PRF is in script memory. | A non-extractable WebCrypto key in IndexedDB |
| When to print the sheet | Before enrolment it lacks the account number, and no index leads from a key to its account. | The code stays in the database until the account is proved and the farmer has typed the code back |
| Two tabs | A Web Lock would not cover a reload, so a stored record is needed anyway. | Sign first, then one strict IndexedDB transaction decides whether that request or an earlier equal one is sent |
| What is "the same request" | An id for each review screen misses a second tab. A hash of the operations alone blocks a repetition after a restart that lost the first. | The hash, if the earlier request may be later than the reviewed state. Operations name versions and serials, so a deliberate repetition has another hash. |
| An outcome that nobody proves | Blocking until it is known would block for ever once operators have pruned it. | It blocks until a block proof by nonce is later than its expiry, and is then shown as unknown with the present facts |
| Clock | The client's current checkpoint reads fail with a clock that is over 20 s fast. | Each read starts with a nonce, and then names that block's period. Sales pass with clocks a day slow and a day fast. |
| Deal review | WebAssembly of the Rust code needs a second toolchain. A service that reviews would have to be trusted. | A port, held to 150 generated deals and 38 files that the Rust code judges |
| Held receipts, which are in no portfolio | The feed of an account also has every enforcement of the registry, and may be pruned. Following all holds takes up to 16,384 calls. | Follow 32 links, which is one call without holds, and beyond them check the receipts of the last visit |
| QR codes | `jsqr` only reads and `qrcode-generator` only draws. | `qr` does both without dependencies |

## Time of a sale

`packages/web/test/live/measure-sale.ts`, 20 sales in each row, 4 operators on one 32-core machine at a load average of 55,
in ms from the tap:

| Browser | Acknowledgment | Block proof by nonce |
|---|---|---|
| Loopback | 291 (188 to 323) | 574 (474 to 624) |
| 100 ms round trip, CPU 4 times slower | 560 (494 to 667) | 904 (778 to 983) |

The two steps take about as long as each other, because each waits for a block. The proof that can come with an
acknowledgment would save the second step. It was not used, because the same screen opens days later from the list of
requests and then needs a nonce anyway, and the verdict is already shown after the first step.

## Checks outside the suite

One enrolment and one partial sale each passed in Firefox 157, and in Chromium over HTTPS with operators behind a TLS proxy.
A PDF of a real portfolio of 5,310 receipts had every row on 178 pages. No real phone, camera or Safari was available.

## What went wrong

- The port refused a loan reference of 129 bytes, as the ledger does. The shared vectors showed that the command line's check
  of a file accepts it, and only execution rejects it. The port now follows the file check.
- The wallet first corrected the client's clock from each nonce's block. No test failed without that, also with a silent operator
  (16 s instead of 13 s for a test with a slow clock), because the client measures its own offset. It was removed.
- Chromium's fake camera gave frames of 2 by 2 pixels for a JPEG screenshot. The test writes a Y4M frame instead.
- The first Cancel button worked while a confirmed request was still being signed, which would have sent a request
  that the user took for cancelled.

## The verification page

A trial as a new user had found nine faults. All nine still existed: each of the 11 tests in
`packages/web/test/usability.test.ts` failed before its fix. The late diagnosis of a halt had two causes. It ran once, at
4.5 s, and it required a checkpoint older than 6 s, which a halt that begins with the check does not have by then.

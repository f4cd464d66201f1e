# A registry file from a faulty operator gives false answers

Suspected by a model that read the documents, and shown by one that tested the clients. It is fixed for the outcome of a request, and by [signed answers](../../decisions/signed-answers.md) for all others.

## Symptom

A faulty operator's `/v1/info` had the true group key and listed only that operator. With it as the
registry file, `request` called a committed transfer `expired`.

## Cause

An answer without a proof rests on the list of the file, and the documents advised checking only the key.

## State

`docs/cli.md` now requires a trusted list, or a comparison between operators. That does not protect a user
who skips it. These designs were considered:

| Design | Why not |
|---|---|
| Require 4 operators in a file, or prove only the size of the committee | The operator lists several URLs of its own. |
| Ask the listed operators for the committee | All of them are that operator. |
| Prove the members' URLs under the group key, and count no other URL | It needs a new route that earlier releases lack, and a parser of the governance state in three clients. Every client that reaches operators through its own proxies would lose its listings and lookups. |
| Have operators sign these answers, with keys that are proved under the group key | It is sound and keeps proxies working, but changes the format of every such answer. |

## Attempt: confirm an expiry with existing proofs

A prototype on the Python client reported `expired` only if a proof after the expiry still had the version that the
request names, or the receipt's title lacked the request, and otherwise `unknown`. It ran against four operator
processes, and against a forged list of four URLs that relayed all proofs and denied every request.

| Request | True list | Forged list | Prototype, true list | Prototype, forged list |
|---|---|---|---|---|
| Committed transfer | `committed` | **`expired`** | `committed` | `committed` |
| Unsent transfer, also of a receipt that changed later | `expired` | `expired` | `expired` | `expired` |
| Rejected transfer | `not_holder` | **`expired`** | `not_holder` | **`expired`** |
| Committed `open_account` | `committed` | **`expired`** | `committed` | `unknown` |
| Unsent `open_account` | `expired` | `expired` | **`unknown`** | `unknown` |

It was not kept. It needs the signed request, but `vidalia request`, the Rust client and the reported case have only
the id, which is a hash, and the expiry. All those lookups would answer `unknown` for ever, also with a true list, so
no user of the command line could learn that it is safe to sign again.

For an id alone, no client can do better with today's routes. Every proved answer is public, so the faulty operator
can relay it, and no HTTP answer has an operator's own signature, so its four URLs look like four operators. The absence
of a result is proved only by all results of 60 s of blocks, and no route lists the rejected ones. The members are in the
first governance leaf, which no route serves. A fix needs one of the last two designs above.

## Attempt: signed answers and a proved committee

A second prototype, in the node and the Rust client, built the last design for the lookup of a request. A new route proved the
first governance leaf, which starts with the committee. Each operator signed its history answer with its identity key, and the
client required `f + 1` members' signatures. Four operator processes of `d8fc6ec` were upgraded to it one at a time.

| List and operators | Request | Today | Prototype |
|---|---|---|---|
| Forged | committed | **`expired`** | no answer |
| True | committed | `committed` | `committed` |
| True, also through proxies | unsent | `expired` | `expired` |
| True, with two or three operators upgraded | unsent | `expired` | `expired` |
| True, with none or one upgraded | unsent | `expired` | **no answer** |

So a fix is possible, but not one that works with the released operators: a fallback for them is also open to the forger, who
can claim to be one. At first it was not ported to the packages, and not kept. Every user with a true list would lose these answers until
over a third of the operators have upgraded, to protect those who ignore the documented source of the list. It also adds a public
route and a signed format, and closes only the lookup. Listings, the feed, the time and refusals would each need the same.

## Fix for lookups

A false `expired` makes a user sign a committed write again, and a false `committed` makes one deliver for nothing. An unknown
outcome does neither, so the second prototype is now in all three clients ([rule](../../../docs/protocol/clients.md#signed-lookups)).
Unlike the prototype, it signs the registry id, accepts an old proof of the committee, and reuses the answers that
it has already read. In a halt a lookup still needs `2f + 1` listed operators to state the same members: with two of four stopped it
fails with status 3, as it did before. No lookup was run in a halt in which that many answer.

Cost: these lookups are unavailable until over a third of the members have upgraded, and for a file that lists fewer. Each answer costs
the operator a signature. A client verifies `f + 1` of them for each such lookup, and reads the first governance leaf once a minute, in a
halt from `f + 1` operators. None of this was measured with 100 operators.

Tests: `report_no_expiry_on_the_word_of_an_operator_that_lists_only_itself`, whose operator now signs its lie and relays the true proof;
`committee.test.ts` and `test_report_no_expiry_with_signature_of_one_member`. Mock operators of existing tests now sign their answers,
and `report_result_of_request_whose_acknowledgment_no_operator_has` lists all four operators instead of one.

## Still open

Listings, the feed, refusals and the time rest on the list. Signatures would work for them too, but a new client would then have no
listing, feed or import at all with released operators. `omit_no_holding_on_the_word_of_an_operator_that_lists_only_itself` in
`crates/vidalia/tests/cluster/registry_files.rs` is expected to fail.

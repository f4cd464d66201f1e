# Signed answers

## Problem

An answer without a proof counted once enough URLs of the registry file gave it. One operator that lists four URLs
of its own could omit holdings, refuse valid reads and confirm a wrong clock ([the report](../bugs/clients/forged-operator-list.md)).
Only the lookup of a request had signatures.

## Design

With `answer_nonce`, an operator signs the call, the status and the body of any JSON response. Clients count distinct
members of the proved committee. [docs/protocol/clients.md](../../docs/protocol/clients.md#signed-answers) has the rules.

| Question | Chosen | Rejected |
|---|---|---|
| Where the signature goes | A last member of the JSON object, of fixed length | A header: a proxy that forwards only the body drops it. An envelope: it gives every route a second schema. |
| What it covers | The method, target, content type and body of the call | The target alone: a relay could turn a `GET` into a `POST`, or change the content type, and obtain a true signature on a false refusal. For the same reason an error while reading the body is unsigned. |
| Nonce | One for each HTTP call | One for each read: a replayed, younger age would make an old pledge look new. |
| When a proof read asks for signatures | After `f + 1` listed URLs have refused | Always: it defeats HTTP caches and puts the committee before every proof. After one refusal: one faulty operator could make the main job depend on the committee. |
| Clock offset | Signed only if it is not 0 | Always signed: a round trip before the first write. A forged list can force 0 anyway, by withholding signatures. |
| Committee in a halt | A quorum of its own members signs that proof | The newest proof of `f + 1` URLs, as lookups had it: two removed operators of four could revive their old committee. |
| A list of one URL | Signed reads go to the members' proved URLs | Refusing: it breaks every file that names one operator or mirror. Exempting it from the time floor, as before: that list is the simplest forgery. |

The first version read the committee with a nonce. A test proxy that parses and rewrites JSON moved the signature, and
the strict parser then refused a valid proof. A fresh proof needs no signature, so the nonce now follows only an old one.

## Cost

Release builds on one shared 32-core AMD EPYC at a load average of 60 to 95, so small differences are noise. Operators of
this release on loopback, 10,000 receipts. The commands of 0.2.0 and of this release alternate, 10 runs each: median and
maximum in milliseconds, from process start to exit.

| Command | 4 operators, 0.2.0 | Now | 31 operators, 0.2.0 | Now |
|---|---|---|---|---|
| `transfer` | 242, 407 | 243, 261 | 274, 439 | 286, 367 |
| `prove`, 0.5 s into a period | 1,545, 1,575 | 1,547, 1,649 | 1,686, 1,723 | 1,681, 1,735 |
| `changes`, likewise | 1,551, 1,575 | 1,547, 1,800 | 1,761, 1,876 | 1,782, 1,912 |
| `prove` of an unknown receipt | 12, 14 | 12, 18 | 31, 66 | 51, 102 |

A write and its proof make the same five calls as before among four operators (`write_and_prove_without_the_committee`).

An operator's CPU time for `GET /v1/status` rose from 28, 34 and 32 µs to 57, 50 and 61 µs with a nonce, in three
rounds of 4,000 calls. A signature is charged 4 proofs before the handler runs, so the read budget bounds their rate.

**The committee proof is large.** I had estimated 0.8 KB for each member. It has 14 KB with 4 members and 98 KB with 31, so
about 310 KB with 100 by extrapolation, because the first governance leaf holds more than the members. A client downloads
it for its first live proof, listing or release, and again after 60 s. That takes 2.5 s at 1 Mbit/s, and exceeds the default
timeout below 128 kbit/s. The Rust client therefore asks one operator for it instead of three. A leaf with only the identity
keys and URLs would have about 15 KB, and needs a change of the state's layout; it was not built.
The known issue's test later measured the leaf alone at 334 KB with 100 members, which takes 20 s at 134 kbit/s.

A refusal in a halt needs a quorum of reachable members unless the client has the committee already. Before, `f + 1` sufficed.

# Who can obtain or destroy the group key

A model traced each value that a faulty member, newcomer or former member chooses to everything that consumes it. This is not an audit.

## Identities

A proof of possession shows that *somebody* knows a secret. A proposer could therefore put its own encryption key into a newcomer's identity, and `governance list` printed only the untouched identity key. Six such newcomers gave it 7 of 10 shares.

| Option | Result |
|---|---|
| Bind the proofs of possession to the identity key | Rejected: it changes `OperatorIdentity`, which is part of the registry id, and leaves the addresses unbound. |
| The newcomer registers its first key itself, before anybody deals | Rejected: one absent newcomer would hold up the ceremony, and the vote key stays unbound. |
| The identity key signs a hash of the whole identity, which travels beside it | Chosen. The same hash is the fingerprint that approvers compare. |

Execution verifies the signatures only at the quorum, like the proofs of possession: at the opening, each faulty member could demand over 100 verifications a second. Under protocol version 1 a proposal has no room for them, so `approve` asks for the signed files. `list` prints the fingerprint before the name and the URL, and quotes those, because either could contain a false one.

## Stale approvals

Two approvals of 7 became a quorum of 4 with one more, and left a roster of one. Counting against the quorum of the opening committee was rejected: the approvers would still have agreed to another resulting roster. A proposal now names a roster id and lapses when it changes. The id covers every id and key ever approved, since a hash of the members alone repeats after adding and removing one operator. All kinds of proposal lapse, which costs a repeated site proposal now and then but needs no case analysis. Those open at activation lapse too.

The binding follows the version 1 encoding of a proposal as optional trailing bytes. Release 0.1.0 rejects trailing bytes as `invalid_operation`, so replay is unchanged, and there is one `Propose` operation and one id function.

## Removed members

"A removed member opens no proposal" alone would strand a committee that replaced nearly everyone by newcomers that never start: nobody honest could propose others. The rule applies only while `f + 1` members stay. Removed members must still approve, because the quorum is the committee's.

The hour of `switch_deadline_ms` exists for a newcomer's state sync. A member needs at most 6.3 s to decrypt, and can do so after the switch, so it gets 60 s. The same 60 s is the unit of the backoff for lost shares: a second loss waits 3 minutes instead of 3 hours, and a faulty member can force 8 resharings instead of 5.

## A share of zero

The last dealer can cancel its own share. Refusing the sharing would let it block every attempt, and the ledger cannot refuse the dealing, which is valid by itself. The signer now treats that member as a permanent suspect. Accepting the identity as its key would also be sound for interpolation, but the same type verifies multisignatures, where that key would count as a signer. An honest member's share cannot be cancelled without its decryption key; a node that finds its share 0 requests a resharing.

## Weights of the share search

They had 31 random bits and last for an epoch. Colluders that guess a ratio get a wrong verdict, which fails one operator's combinations. A wrong guess makes them suspects, and clearing takes `16 * 2^k` valid shares, so each has about 20 guesses in the 26 million blocks of an epoch. The union bound over 33 colluders, 255 candidate sets, 3 signer sets and 67 operators is 1.6% an epoch: loose, but no margin. With 63 bits, which the earlier review covered, it is 4e-12.

| Best of 20, three runs, shared 32-core machine at load 8 | 32-bit weight | 64-bit weight |
|---|---|---|
| 67 G1 products, once in a search | 1.75 to 1.76 ms | 3.16 to 3.22 ms |
| 100 G2 products, once in an epoch | 6.87 to 6.96 ms | 12.11 to 12.48 ms |

## Traced without a finding

| Choice | Why it is harmless |
|---|---|
| Identity or off-subgroup vote and encryption keys | Refused with their proofs of possession. |
| Equal encryption keys; an encryption key replayed from another registry | The proof names the id. Whoever replays one cannot decrypt, and dealings bind the registry, so its owner is no oracle. |
| A vote key and its proof copied from a candidate | The copier cannot vote. If it is approved first, the candidate must run `init` again. |
| Two vote keys that sum to the identity | Both owners are faulty and could sign anyway. |
| Cancelling the group key or the top coefficient | Needs a quorum of shares. |
| A false report | It has no effect without a quorum of equal ones. |
| A second dealing after a restart | The polynomials are independent, and `f` shares of each reveal nothing. |
| A delayed or replayed registration | It names the epoch and the previous key. |

## Open

- Faulty members can keep 4 proposals each with about 128 identities. By estimate, 33 of them make `/v1/governance` 40 MB.
- An approved newcomer that never starts counts as faulty, and the switch still happens after its deadline. Waiting for ever would let one faulty newcomer keep a removed member in power.

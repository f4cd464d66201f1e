# A member whose peers were all replaced

## Problem

An operator accepts only keys that it knows. If every operator that it knew has been replaced and stopped during its absence, it refuses all who dial it, and it knows no address that answers. It stayed out until its administrator added identity files; if it was removed too, it kept its share.

## Options

| Option | Why not |
|---|---|
| Accept any key in TLS, and then require a proof of membership | Strangers would reach the code after the handshake on every operator, and a link has no operator id until the proof is read. |
| A certificate for each member, signed by the group | A new signed statement, and a new subject for the signing rules. |
| The refused dialer sends the existing proof of the committee, without TLS (chosen) | The proof is public and verifies itself, so the sender needs no identity. TLS still refuses every unknown key. |

The probe already verified that proof and connected to its members when a known peer reported a later epoch, so the receiver needed only a rate limit. An operator that commits blocks drops an introduction unverified.

## Cost

330 KB for each refusing peer every 30 s with 100 members, and at most 8 MiB of buffers. A flood of false introductions can delay the true one; `peers.identity_files` still works then.

## Tests

`rejoin_without_identity_files_after_all_peers_were_replaced` and `erase_share_after_a_removal_together_with_all_peers` were expected failures and pass with the same steps. `refuse_reads_until_identity_files_name_the_new_peers` now drops the introductions.

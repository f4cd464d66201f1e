# Escrow of the epoch secrets

## Problem

The group key was lost for good once over a third of the operators lost their secrets disks between
two resharings. The manual forbade backups of the shares, because a quorum of old shares signs for
ever. `keep_group_key_after_over_a_third_lose_their_secrets_disks` was an expected failure.

## Options

| Option | Result |
|---|---|
| A recovery sharing with a lower threshold | Rejected: any set that recovers the key can sign. |
| Ciphertexts on the ledger, or at the peers | Needs no storage, but a faulty peer keeps them for ever, so one leaked offline key would expose every past share of that operator. |
| The archive's object store | Optional, shared between operators and append-only by design; its writer cannot overwrite a file with zeros. |
| **A directory, encrypted to the administrator's own offline key** | Chosen. Any network mount serves, and the tests can cut its power. |

| Cipher library | Result |
|---|---|
| `age` | Its tools and hardware keys are attractive. Not built: it takes no random generator, and streams the plaintext through its own buffers, which the erasure of old shares from memory would have to trust. |
| **`hpke`** | Chosen: it encrypts in place in a buffer that we zeroize. |

## What the first design got wrong

The plan was one file for each operator, replaced at each change. An administrator who follows the
old runbook restores `identity.secret` into an empty directory and starts the node. Its empty ring
would then replace the only copy of the share. Files are therefore named by the public names of their
secrets, and others are erased only when a current state shows that the ring lacks no share. The
test starts the two operators in that wrong way first, and runs them for 30 s.

## Cost

One more job before each key registration and readiness report, on its own thread, because a hung
mount must not delay the erasure of local shares. An idle operator reads one file every 10 s. An
operator whose escrow fails cannot replace its encryption key, and is dealt to under the last one,
which is escrowed. Nothing on the path of a transfer changes.

## Limits

With the defaults of `init`, the directory and the offline key are beside the configuration. That
survives the loss of a separate secrets volume, but not that of the machine: no default can name
another machine. `doctor` warns in that state. No real NFS mount was tested.

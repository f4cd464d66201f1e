# Account keys outside plain files

## Problem

Every command took a file with a plain seed. A bank whose key is in a hardware module had to write a program, and a stolen laptop was a stolen account.

## Where the choice of signer lives

| Option | Result |
|---|---|
| A URI in `--key`, such as `pkcs11:token=…` | Each command would also need `--account`, and `bind-key`, `delegate add`, `--new-key` and the import cache all write to or beside a file. RFC 7512 also invites `pin-value` in an argument. |
| Options on each command | The same, and each new command must remember them |
| **A key file that says where the key is** | Chosen. No command changed except at the one call that opens the file. |

The public key and the account are outside the ciphertext, so binding needs no passphrase and cannot lose the protection. The cost is that `public_key` is only
a claim until the key signs. A change of keys to a file whose passphrase is forgotten would lose the account, so the new key first signs a probe. The probe is
an ordinary request that no registry executes, so a signer command needs no second message format, and can never be made to sign arbitrary bytes by it.

A file without protection keeps version 1, so that earlier releases and both packages still read it. The packages refuse version 2: decryption would be a second and
third implementation, and both already accept a signer object. Argon2id has one lane, so that libsodium can check the format in a test. Setting a passphrase took 0.19 s (one run, load average 40).

## Slow signers

`transfer-file` signed a whole batch, up to 4 MiB, before sending any of it, and requests expire after 20 s. By arithmetic, the first batch of about 55 transfers
expires once a signature takes 0.4 s. Sizing batches by the measured rate would not save that first one. A batch now also ends after one second of signing.
A long-lived signer process would be faster than one process for each signature, but needs a framing protocol; a token is the choice for bulk work.

The signer stays in the terminal's process group, so that it can ask a person and Ctrl-C reaches it. A timeout therefore kills only that process, and not its children.

## Totals with ordinary numbers

A totals row whose number was filled down imported as a receipt. Refusing every sum would refuse loads of 25, 25 and 50 t. The rule now asks whether the sum is a likely coincidence, by
its position, its number of terms and its digits. The thresholds are a judgment, and were not measured on real books. A wrong refusal costs an apostrophe, and a wrong import issues grain that does not exist.
For that reason [the test of the digits is gone](../bugs/csv/round-total-of-two-rows.md).

## `LOST` without a loss

With a third of the witnesses missing, fewer than a quorum of reports have a signed height, and one false report can hide a signed block. The document must therefore still declare a loss
of unknown height. Only the text changed: it separates a loss that a report shows from one that the reports cannot exclude.

# A default directory without `secrets/` still yielded a share

**Finder.** A model that read journal/decisions/escrow.md; another reproduced it.

**Symptom.** A copy of the directory without `secrets/` had both `escrow/` and `escrow.key`, and signed again after a refresh.

**Cause.** Only a warning of `doctor` asked to move the key.

**Fix.** Before it writes an escrow file, a start moves a matching `escrow.key` into the secrets directory, and refuses to run if it cannot. That also migrates existing directories.
`status` warns until the key is offline.

| Option | Verdict |
|---|---|
| `init` writes the key into `secrets/` | Breaks the documented `mv op/escrow.key`, and still needs a migration. |
| Refuse to start beside the key | `init` and `node` without options must work. |
| Leave a symbolic link | `mv` would take the link offline, and the administrator would have no key. |

**Cost.** A key that nobody has moved offline is now lost with the secrets disk. No default can avoid both: whatever restores a share without `secrets/` yields it to a thief too.
Earlier backups may hold the key, so it must be replaced. A copy made between `init` and the first start holds the key, and no escrow file.

**Test.** `keep_no_key_outside_the_secrets_and_encrypt_only_to_the_newest_key`.

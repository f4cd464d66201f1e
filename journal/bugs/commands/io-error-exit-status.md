# An I/O error had the status of an invalid file

Found by a model that read the code.

## Symptom

`vidalia node` exited with 2 after EIO on its configuration or `genesis.json`. The service unit does not
restart a node after that status.

## Cause

`FileError` holds both invalid input and failures of the disk, and always had status 2.

## Fix

The status follows the cause. A wrong path, permission or content has 2. Any other I/O error has 4, and
so has a corrupt `identity.secret`, because the storage layer reports an unreadable sector as corruption.

## Test

`exit_statuses::distinguish_io_failure_from_invalid_file` in `crates/vidalia/tests/cluster`.

## Cost

A node with a permanently corrupt `identity.secret` is restarted repeatedly.

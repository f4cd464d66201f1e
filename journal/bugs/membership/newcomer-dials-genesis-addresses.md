# A newcomer dialed only the addresses of the genesis

Found by a model that tested the core on real processes.

## Symptom

After all founders had changed their peer addresses, a newcomer with current identity files never fetched a snapshot.

## Cause

The genesis, `committee.public` and any state took precedence over `peers.identity_files`.

## Fix

The transport dials both addresses of such a peer, in random order and 250 ms apart. Giving the files precedence was not
built, because they stay in the configuration and become outdated themselves.

## Test

`join_after_every_founder_has_changed_its_peer_address` in `crates/vidalia/tests/cluster/consortium/joining.rs`.

## Cost

With an outdated identity file, half of the dials to that peer start 250 ms later.

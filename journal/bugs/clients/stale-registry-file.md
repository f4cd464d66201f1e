# A removed operator counted toward an agreement

Found by a model that tested the clients.

## Symptom

One operator of five was removed. With the earlier registry file, that operator and one faulty member
made `request` report a committed transfer as `expired` in about 30 of 100 lookups.

## Cause

An answer without a proof needed `f + 1` operators of the file, whether or not they were still members.
The feed and the listings had the same rule, and a committee that had grown had the same effect.

## Fix

Before such an answer, the client has `2f + 1` operators of its file confirm the members' URLs. Each
listed URL that is no member's, and each further fault that a larger committee tolerates, raises the
required number by one, up to `2f + 1`
([signed answers](../../../docs/protocol/clients.md#signed-answers) have since replaced this rule).

The committee has no proof that a client could verify. A file in which more than `2f` operators are
faulty or removed can still mislead. So can a file that one operator wrote: `docs/cli.md` had advised
checking only the key of `/v1/info`, and now requires checking its list too.

## Test

`membership::require_more_operators_after_a_change_of_members` in `crates/client/tests/failover`
covers a removal, a replacement and growth.

## Cost

A client that needs an answer without a proof makes `2f + 1` further calls, at most once a minute, and
fails if fewer operators answer. With a stale file, up to `2f + 1` operators must keep the history that
it reads, and the error says so. The first version did that to every file with other names for the same
operators, as a model that attacked the fix found. Such a file is now matched by its operators' ids, if it has them
(`registry_files::list_holdings_of_two_operators_under_other_urls` in `crates/vidalia/tests/cluster`).

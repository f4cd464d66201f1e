# A registry file from a faulty operator gives false answers

Suspected by a model that read the documents, and shown by one that tested the clients. It is open.

## Symptom

A faulty operator's `/v1/info` had the true group key and listed only that operator. With it as the
registry file, `request` called a committed transfer `expired`.

## Cause

An answer without a proof rests on the list of the file, and the documents advised checking only the key.

## State

`docs/cli.md` now requires a trusted list, or a comparison between operators. That does not protect a user
who skips it. These designs were considered, and none was built:

| Design | Why not |
|---|---|
| Require 4 operators in a file, or prove only the size of the committee | The operator lists several URLs of its own. |
| Ask the listed operators for the committee | All of them are that operator. |
| Prove the members' URLs under the group key, and count no other URL | It needs a new route that earlier releases lack, and a parser of the governance state in three clients. Every client that reaches operators through its own proxies would lose its listings and lookups. |
| Have operators sign these answers, with keys that are proved under the group key | It is sound and keeps proxies working, but changes the format of every such answer. |

## Test

`registry_files::report_no_expiry_on_the_word_of_an_operator_that_lists_only_itself` in
`crates/vidalia/tests/cluster` is expected to fail.

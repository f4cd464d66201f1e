# Four assumptions about the archive library were wrong

**Finder.** A model that compared the code with the source of `object_store`.

**Symptom.** A directory without hard links archived nothing. A repeated upload reported durability without a
directory sync. Temporary S3 credentials were refused. `doctor` called a missing bucket available.

**Cause.** The local `PutMode::Create` links a staged file, and returns early if the object exists.
`AWS_SESSION_TOKEN` was not read. A missing bucket and a missing marker are both `NotFound`.

**Fix.** A directory archive renames a new object into place, and syncs its directories whether it is new or
not. The token is passed on. The running operator creates the marker at once, and `doctor` lists the bucket of
a stopped one.

**Cost.** Two more directory syncs for each segment.

**Test.** `archive_without_hard_links_and_only_after_a_directory_sync` in
crates/vidalia/tests/cluster/archive/faults.rs and `send_session_token_and_report_missing_bucket` in s3.rs
beside it fail without the fix. The second uses a mock server.

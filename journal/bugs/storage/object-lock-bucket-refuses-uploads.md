# A bucket with an Object Lock retention accepted no upload

**Finder.** A model that compared the code with the documentation of S3.

**Symptom.** Every `PutObject` was refused, and segments stayed local.

**Cause.** Such a bucket requires a checksum header, which `object_store` sends only if an algorithm is set.

**Fix.** Uploads carry `x-amz-checksum-sha256`. The request signature already needed that hash.

**Test.** `send_checksum_that_a_bucket_with_object_lock_requires`, against a mock. No real S3 bucket was tried.

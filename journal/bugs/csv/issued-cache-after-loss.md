# The import cache outlived a declared loss

Found by a model that tested the operators' procedures.

- **Symptom:** After a restart lost 20 receipts and another clerk issued 20, `import` skipped the
  lost numbers and issued the new ones twice, with status 0.
- **Cause:** `KEY_FILE.issued` was accepted if the site had at least as many serials. Serials are
  used again after a loss.
- **Fix:** The cache records a hash of its last receipt's id, its terms and their left siblings in
  the terms tree, which cover all earlier terms. Each run compares it with a new proof, and
  otherwise rebuilds the cache.
- **Test:** `ignore_cache_of_abandoned_chain` in `crates/vidalia/tests/cluster/reruns.rs`.
- **Cost:** One proof for each run with a cache, and a wait for one checkpoint after an import that
  extends it. The cache has version 3; an older one is rebuilt once. An import that fails does not
  cache the receipts that it issued.

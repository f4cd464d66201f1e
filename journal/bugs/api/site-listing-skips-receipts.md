# A page of a site's receipts skipped some

**Finder.** A model that tested the HTTP API.

**Symptom.** While a block issued receipts on both sides of a multiple of 32,768, a page listed the later one and not
the earlier.

**Cause.** `list_site_receipts` copied the page mask of a chunk, and continued after that chunk in a later state.

**Fix.** It lists only ids that existed at its start. The other listings do not have the race: holdings are read under
one lock or from a view, and a search by serial continues at a serial, not at the end of a chunk.

**Cost.** One more read lock.

**Test.** `skip_no_receipt_of_a_site_while_a_block_fills_a_chunk`.

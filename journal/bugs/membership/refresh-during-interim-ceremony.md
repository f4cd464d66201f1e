# An interim ceremony does not consume a refresh

**Finder.** A model that read the governance code, and suspected that keys from before an approved refresh could satisfy it.

**Verdict.** No bug. A refresh does not restart a running interim ceremony, but only the start of a ceremony clears the approval. It is
still pending after the interim switch. `keep_refresh_that_is_approved_during_an_interim_ceremony` shows that.

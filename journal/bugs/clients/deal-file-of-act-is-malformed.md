# `checkDealFile` refused the file of a registrar's act

**Finder.** A model that read the code; another confirmed it.

**Symptom.** The file of `vidalia registrar hold` was `malformed`.

**Cause.** `decodeLegExtension` did not know acts.

**Fix.** It decodes them, and a deal with one leg of acts and no lock passes. The wallet cannot review an act, and now refuses it itself.

**Test.** "accepts the file of each act, unless it has another operation" in registrar.test.ts.

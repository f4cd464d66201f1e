# A site column overrode `--site`

**Finder.** A model that tested the CSV commands.

**Symptom.** `transfer-file --site 0` accepted a row of site 1.

**Cause.** The option was only a default.

**Fix.** A row that contradicts the option is refused.

**Cost and limits.** A file of several sites must be run without `--site`.

**Test.** `refuse_site_that_contradicts_the_option`.

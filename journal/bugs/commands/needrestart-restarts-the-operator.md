# On Ubuntu Server, installing a package restarted the operator

**Finder.** A model that read Ubuntu's announcement for 24.04.

**Symptom.** From reading: `needrestart` restarts each service with a replaced binary or library, regardless of the limit of a tenth.

**Cause.** The package had no exclusion.

**Fix.** It installs `/etc/needrestart/conf.d/vidalia.conf`.

**Test.** `test_run_demo_from_unpacked_package` evaluates that file with Perl; it had asserted that the package has no conffile, and now asserts exactly this one. `needrestart` itself was not run.

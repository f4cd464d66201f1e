# `doctor` failed before the first start had created `bulk_directory`

**Finder.** A model that tested the operator's tools.

**Symptom.** Three checks failed for a configuration with which the node starts.

**Cause.** The node creates the directory, and `doctor` required it.

**Fix.** `doctor` measures the nearest existing ancestor, and checks the data against an empty temporary directory there. It still
fails if the data directory was used with a bulk directory that is now missing.

**Test.** `pass_doctor_before_the_first_start_creates_the_bulk_directory`.

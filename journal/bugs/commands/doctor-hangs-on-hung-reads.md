# `doctor` hung if reads blocked and writes succeeded

**Finder.** A model that tested failing disks on real processes.

**Symptom.** It printed nothing for 90 s.

**Cause.** The check of the data had no timeout.

**Fix.** It has the 20 s of the other checks of disks.

**Test.** `end_doctor_although_a_read_of_the_data_blocks`.

# A rebuild overwrote retired receipts of an unknown version

**Finder.** A model that tested the storage.

**Symptom.** An operator without snapshots replaced a file that had the intact header of version 99.

**Cause.** Loading an assembled snapshot wrote the file without reading its header.

**Fix.** The only function that writes these files reads the header first, and fails on an unknown version.

**Cost.** One read of 16 bytes for each written file.

**Test.** `keep_a_file_of_an_unknown_version_in_a_rebuild` loaded without an error.

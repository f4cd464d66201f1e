# A time of day made a valid row look shifted

**Finder.** A model that attacked the refusal of [shifted rows](shifted-row.md). It was a regression of that fix.

**Symptom.** In a file with a short row, `2026-10-14 00:00:00` before a pledgee was refused, also between tabs.

**Cause.** The parser of dates took the next cell for a part of the time, which gave a second reading.

**Fix.** It does so only after a comma, which can start a fraction of a second. Such a file with commas still needs
quotes.

**Test.** `read_no_pledgee_as_part_of_a_time_of_day`.

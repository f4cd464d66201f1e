# `1.200` bu was issued as 1.2 bu

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** A comma-delimited file with `1.200`, `980` and `1.050` bu was issued, two of its rows a thousand times too small.

**Cause.** Only kilograms and pounds counted as units whose loads have a thousands separator. A truck holds about 1,000 bu.

**Fix.** The point has two readings in every unit except tonnes, in files and in arguments.

**Cost.** `980.125` bu needs `--decimal-separator point`, or a fourth decimal as an argument.

**Test.** `read_point_before_three_digits_only_in_tonnes_of_a_file_without_decimal_commas` and `refuse_argument_in_small_units_with_two_readings`, which required the old reading.

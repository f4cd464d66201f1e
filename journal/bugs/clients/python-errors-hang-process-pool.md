# One rejection hung a Python process pool

**Finder.** A model that tested the clients.

**Symptom.** Workers returned the results of `submit_operations`. One was a `RejectedError`, and `Pool.map` never returned, although the other transfers had committed.

**Cause.** `pickle` calls an exception's constructor with its `args`, which most errors of the package do not take.

**Fix.** `VidaliaError.__reduce__` restores `args` and the attributes without the constructor.

**Test.** `test_restore_pickled_error`.

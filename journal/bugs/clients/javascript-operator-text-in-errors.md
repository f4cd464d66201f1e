# JavaScript errors repeated an operator's control characters

**Finder.** A model that searched the packages for the same mistake of the command line.

**Symptom.** The message of a mock operator's error reached `RefusedError` with its escape sequences and at any length.

**Cause.** The text was copied unchanged. Python already quoted it.

**Fix.** `RefusedError` and `UnavailableError` keep 1,000 characters and escape control and format characters.

**Cost.** None.

**Test.** "escape the control characters of an operator's text, and limit its length" in packages/javascript/test/outcomes.test.ts.

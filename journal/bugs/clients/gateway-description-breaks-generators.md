# Clients generated from the gateway's description did not work

**Finder.** A model that ran OpenAPI Generator.

**Symptom.** The Java and Go clients had none of the 29 operations. Go refused a passing collateral check, and a
transfer of an older Java model got 400.

**Cause.** The untagged webhook overwrote the class of the untagged routes. The schema of a total lacked `by_unit`.
`"amounts": []` was refused although the description allows it.

**Fix.** The webhook has a tag, the schema has the field, and an empty `amounts` counts as absent. The manual names
`enumClassPrefix=true`, without which the Go client does not compile.

**Cost.** A split with an empty `amounts` is refused as one without them.

**Test.** The three tests of `test_gateway_description.py`. They do not run the generator.

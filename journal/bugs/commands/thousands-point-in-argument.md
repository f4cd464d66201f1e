# `1.000kg` was read as 1 kg

**Symptom.** `issue`, `split`, `bundle`, deals, delegates' limits, `--expect-total` and the gateway read the point as a decimal point. Files and the wallet refused it.

**Fix.** The one parser of such amounts refuses one to three digits, a point and three digits in kg or lb, and shows both unambiguous spellings.

**Options.** Refusing it in every unit would refuse `27.125t`, the usual form of a scale ticket. Like a comma-delimited file, an argument has no
decimal comma, so it follows the rule of such a file: `1.000t` is 1 t.

**Test.** `refuse_argument_in_kilograms_or_pounds_with_two_readings`.

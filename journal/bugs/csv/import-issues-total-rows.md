# Single, rounded and inner totals were issued as receipts

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** With all cells filled down, the last of 25.4 and 25.4 t, the last of 25.2, 26, 27 and 78 t, and the third of 25, 26, 51 and 27 t were issued.

**Cause.** A total needed two rows, three rows and three digits if it was rounded, and either an end of the file or a second subtotal.

**Fix.** A row may be a total if it is within half of its last digit of the sum; trailing zeros count as rounding down to two digits. An inner row is compared with the rows since the start or the last total, and since the last change of commodity, holder or date. The second of a commodity's only two rows is refused if it repeats a quantity of three or more significant digits. A matching `--expect-total` now confirms such rows, as an apostrophe does.

**Cost.** A real load that equals such a sum needs the option or the apostrophe.

**Test.** `refuse_single_rounded_and_inner_totals_but_not_equal_loads`, `accept_a_sum_only_if_an_expected_total_includes_it`. Six cases of `refuse_outer_sum_whose_number_is_like_the_others` and `refuse_sum_whose_number_has_a_prefix_of_totals` required that a rounded or an inner total is accepted. They now require its refusal, or have equal lots.

**What remains.** Equal round lots are ordinary: 25 and 25 t, and 25, 25, 50 and 26 t, have the same bytes as a book with a total, and contracts make them common. Only `--expect-total` tells them apart. Requiring it for every file was rejected, because that breaks every existing script. Comparing a row with every run above it was rejected, because a long book with mixed loads always has such a run.

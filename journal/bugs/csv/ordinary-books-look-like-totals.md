# `import` refused ordinary books as having a total

**Finder.** A model that tested the fix of [inner totals](import-issues-total-rows.md).

**Symptom.** 38 of 200 random books of 50 to 1,000 loads needed `--expect-total`. After such a coincidence, a real total of all rows above it was no longer named.

**Cause.** Each row was compared with up to five sums, so a long book had thousands of chances that a load equals the two before it. A match also restarted the sums.

**Fix.** A match that only position and quantity support is a coincidence if at least three other loads are within a fifth of its size, and their number and precision make all matches of its kind together likelier than 1 in 200 books.
Otherwise all of that kind are named, because small subtotals resemble loads. The first and the last row of a file or a commodity are never excused. A second pass counts the coincidences as loads, and so finds the totals behind them.
A number with a prefix of its own counts as before.

**Regression.** A model that tested this fix found that its first form issued the total of a short book, and five subtotals beside three rail cars: it excused each match by itself from 1 in 1,000 on, also at the end of a commodity.
`refuse_the_total_of_a_commodity_that_resembles_the_loads_of_another` and `refuse_several_subtotals_of_trucks_that_resemble_rail_cars` fail with that form.

**Cost.** A sole filled-down subtotal of an ordinary size is now issued if the book has many coarse loads of that size; it has the bytes of a coincidence. A load of a rare size that equals a sum still needs the option.

**Not chosen.** Refusing only rows above the largest load misses the subtotals of trucks beside rail cars. A limit on the length of the book misses its grand total.

**Tests.** `crates/book/tests/random_books.rs`: at most 2 of those 200 books are refused, and every book with a total at either end, in the middle, for each holder or for the largest holder.

# CSV values are read without inference from other rows

## Problem

The import chose a decimal separator and a date order from the unambiguous values of a column. Two
repairs ([one](../bugs/csv/import-mixed-decimal-separators.md), [two](../bugs/csv/one-quantity-rescales-column.md)) added
majorities and "clear" forms, and four wrong results remained:

- `25,40` and `25,4` among twenty `25,401` issued each of the twenty at a thousandth of its weight.
- `37.420` kg between commas was 37.42 kg, although the file wrote its moisture as `13,5`.
- A number issued as `1,001` was issued again as `1001`.
- A filled row with the number `Gesamt` or `#VALEUR!` was issued.

No threshold repairs the first: the mistyped file equals a correct one with decimal commas.

## Decision

Other cells may cause a refusal, and never select a reading. docs/clerk.md lists the rules.

| Question | Options | Choice |
|---|---|---|
| `37.420` | Always refuse; always a decimal between commas | A decimal only between commas, outside kg and lb, and without a decimal comma in any cell. Books in tonnes have three decimals in most rows, and 37,420 t is no load. In kg, both readings are plausible. |
| Both separators in a column | Refuse the rarer one, as before; read each value alone | Refuse both, and name the first line of the other. A majority is an inference, and reading alone issues a mistyped `25,40` beside `25,401.2`. |
| `02.10.2026` | Day first, as every locale with points has it; refuse | Refuse. People also type month first with points, and the file would pass without any sign. |
| `14-Oct-26` | Refuse; day first | Day first. It is a built-in format of spreadsheets. |
| An export | Recognize its header; always write a fourth decimal; compare with `terms` | Compare with `terms`, and write a fourth decimal only where they differ. The header survives a spreadsheet that rewrites 37421 as `37.421`. A fourth decimal everywhere changes most rows, and does not help earlier exports. |
| `1,001` and `1001` | One key for both; refuse the second | Refuse, unless it has an apostrophe. A site may have issued both, and one key would skip a real receipt. Only a separator before exactly three digits counts, so that `1.11` and `11.1` stay distinct. |
| Rows of totals | A list of labels; sums; the shape of the number | The shape, and sums only under a unique prefix. Lists miss languages, and loads of 25, 25 and 50 t are valid. |

## Costs

- Correct files that passed now need `--decimal-separator` or `--date-order`, and a number without a
  digit needs an apostrophe.
- An export of 0.2.0 needs `--decimal-separator point` if it has a part of a split such as `37.421` kg.
- The cache of issued numbers has a further map, so each site verifies its receipts once more.
- A total whose number resembles the others, or a rounded one whose label has a digit and is not
  English, cannot be told from a receipt. `--expect-total` finds it.

## Two gaps that a later test found

- LibreOffice Calc with German or Brazilian settings saves the `37.421` t of an export as `37421`,
  and the import accepted 37,421 t: the check against `terms` covered only further parts. A single row
  above its terms is now refused too. The cost is that an export used as a template needs its `terms` cleared.
- Subtotals `Summe 1` and `Summe 2` share a prefix, so neither was a candidate. A prefix now marks
  subtotals if at least two of its rows, and all but one, are the sum of the section beside them.

# A manual of half the length

## Problem

`docs/` had 91,486 words by `wc -w`, and the limit is 50,000. Past runs took 11,400 of them, and commits served as names of
releases. Restart documents were on nine pages. The specification transcribed timeouts and weights that changed with every
speed change: while this rewrite was under way, several such paragraphs were edited again.

## Options

| Option | Result |
|---|---|
| Tighten the sentences | Not tried. They were already terse, and several had become hard to read. |
| Move the heuristics to a README in each crate | Rejected. It would be a second copy of the constants that must still be kept current. |
| Move their reasons into doc comments | Not done, because most of those files were being changed at the same time. |
| State mechanisms, formats and limits, and freeze the constants in the journal | Chosen. |

## Result

The manual has under 48,000 words, with a glossary, a path for each role and the known issues. The README has 4.3 KB.

| Content | Now in |
|---|---|
| Past runs | the measurements named `figures-*`; the manual has the latest figure of each kind, and the commands |
| Constants, heuristics and their reasons | the decisions named `rules-of-*`, about 28,000 words, copied without their links |
| Lists of tests | [hazards-and-their-tests.md](../measurements/hazards-and-their-tests.md) and [model-check-searches.md](../measurements/model-check-searches.md) |
| Repetitions and minor detail | only the history; commit `755a3781` has the long manual |

So most of the reduction is a move. The specification still gives every encoding and every rule of execution and verification. It no
longer suffices to reproduce the timing of consensus, sync or failover; the code and the failover vectors define that.

## Checks

A script listed each identifier and option in code spans that the long manual had and the short one lacked. It found 13 that programs or
administrators use, such as `exported_receipt_id` and `--escrow-public-key`, which were put back. The reverse check, that each name in
the manual occurs in the source, found no error. One stale claim turned up: the disk alert warns 30 days ahead, not seven. The
rewritten sentences were compared with the earlier text, and only a few with the code.

`scripts/check-docs` now fails on a link without a target, on a manual or README above its limit, and on an outdated index of the journal. Bug
entries were assigned to areas by their file names, so an entry that spans two areas is in only one.

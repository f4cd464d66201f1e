# Rerun of the scripts that first showed the bugs

Models wrote 77 scripts that showed bugs of `d8fc6ec` on real processes. They ran once on `9a7166d`, and the
adapted copies once on `0d986b3`, with their controls.

| Scripts | Result |
|---|---|
| 69 | No longer show their bug, unchanged. |
| 3 with a restart document | They start with past clocks to save a wait, and a restarted process now [keeps its time](future-clock-start.md). Copies that delete `clock.json` before each start pass. |
| 3 with a directory archive | The node [no longer creates it](unmounted-archive-is-written.md). Copies that create it pass. |
| [A duplicate API URL](duplicate-api-url-blocks-governance.md) | The set-up fails, because the command now refuses the trigger. |
| [Administration commands of 0.1.0](remaining-limits.md) | The bug shows; it is a known issue. |

The copies keep their triggers and checks.

On `d8fce06`, one run of all 77 with those adaptations, and without the controls, gave the same results, with one exception.
The script of the future clock shares the code that deletes `clock.json`, so its set-up failed; unchanged, it passes.

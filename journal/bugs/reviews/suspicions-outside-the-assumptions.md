# Suspicions that lie outside the assumptions

Models that read the code or the journal raised these. Another model compared each with the documents of `d8fc6ec`.
None was run, and no code was changed.

| Suspicion | Why it breaks no promise |
|---|---|
| A paused virtual machine whose clocks both stopped gives stale answers when it resumes. | It cannot measure the pause. The [age of an answer](../../../docs/serving.md#age-of-an-answer) is bounded only at an operator with a correct clock. |
| A slewed clock is not detected. | Clocks are [assumed](../../../docs/guarantees.md#assumptions) to be within 250 ms. Slewing also moves `CLOCK_BOOTTIME`, with which steps are measured. |
| An operator that slept through a switch trusts the former vote keys. | It has no others. At most `f` of them are assumed to have leaked. |
| A flood under unknown keys leaves a request with a stale key without a proof of `wrong_key`. | That request can never apply, and an account proof shows the current key. The promises do not cover admission. |

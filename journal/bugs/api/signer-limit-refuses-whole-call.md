# One signer's limit refuses a whole batch call

**Finder.** A model that read the admission code after an unexplained "lane is full" at 60 requests a second.

**Verdict.** This is the [documented](../../../docs/http-api.md#overload) rule. The limit of a signer applies only once the backlog is over half full, not behind any backlog.
The refusal has no effect, and lets the client take the call to another operator at once; a partial one would return only after the other requests commit.
Other calls are unaffected. `refuse_light_signer_only_in_the_call_of_a_heavy_one_behind_over_half_a_backlog` shows the three cases.

Why that lane had a backlog at 60 requests a second was not reproduced.

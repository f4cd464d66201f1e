# A suspension that ended between two polls was not reported

**Finder.** A model that tested the clients. The manual stated it as a limit.

**Symptom.** A gateway was down while a site was suspended and resumed. Its pages and webhooks then had no `site_changes`. Trackers had the same gap.

**Cause.** Readers compared two lists of suspended sites, and the registry kept no trace of an ended suspension.

**Fix.** From protocol version 5, the governance state has the period of each site's last suspension, and `/v1/sites/suspended` lists them. A reader reports a suspension that began after the period of its cursor, and then the resumption.
Stored cursors and trackers already have that period, so their formats stay.

**Not chosen.** A change in the feed would also give the exact time of each suspension, but released clients refuse an unknown kind. A log in the operators' memory would not survive a restart or a rebuild. A counter would need a baseline, which no portfolio has.

**Cost.** 12 bytes of the first governance leaf for each site that was ever suspended, and an agreed read in each reconciliation. Several suspensions of a site between two polls are reported as one. `pollAccountChanges` moves the cursor past ended ones without a report.

**Tests.** `test_report_suspension_that_has_ended_before_next_poll`, its twin in tracker.test.ts, and `keep_period_of_an_ended_suspension_in_a_snapshot`.

`test_report_each_suspension_between_two_polls` is expected to fail. The reader does learn that a suspension fell between its polls, and the present standing. The count needs a list of periods for each site,
and any bounded list in the state has the same gap after a longer pause; an unbounded one is a feed, whose new kind released clients refuse.

# Journal

An entry describes the code at the time of its writing; [the manual](../docs) describes the present.
`decisions` has each design with the options that were tried, `measurements` the runs and checks,
and `bugs` each defect with its cause and fix. `scripts/check-docs --update-index` writes this page.

## decisions

- [Account keys outside plain files](decisions/account-key-protection.md)
- [The path of an acknowledgment](decisions/acknowledgment-path.md)
- [Commands that follow the active receipts](decisions/active-commands.md)
- [Adversarial schedules](decisions/adversarial-schedules.md)
- [One filter for lost blocks](decisions/ancestry.md)
- [The archive](decisions/archive.md)
- [Activating protocol version 4 without approvals](decisions/automatic-activation.md)
- [The block log](decisions/block-log.md)
- [Block proofs in the commands, the packages and the page](decisions/block-proofs-in-the-interfaces.md)
- [Block proofs](decisions/block-proofs.md)
- [Who verifies which dealing, and what an operator persists](decisions/ceremony-scheduling.md)
- [Client failover](decisions/client-failover.md)
- [Verifiers in three languages](decisions/client-packages.md)
- [Clients and peers of a saturated registry](decisions/clients-under-overload.md)
- [Steps of the operators' clocks](decisions/clock-steps.md)
- [Refreshing the committee, and refusing a receipt without one](decisions/committee-refresh-and-absence.md)
- [One table of obligations](decisions/complaints.md)
- [Complete and current answers in the clients](decisions/complete-answers.md)
- [Choice of the consensus protocol](decisions/consensus.md)
- [CSV values are read without inference from other rows](decisions/csv-without-inference.md)
- [Deals, delegates and consent](decisions/deals.md)
- [The Debian package and the wait for the clock](decisions/debian-package.md)
- [Keeping the epoch secrets](decisions/epoch-secrets.md)
- [Escrow of the epoch secrets](decisions/escrow.md)
- [Writes that expire in a backlog](decisions/expiring-writes.md)
- [One fetcher, and catch-up without gaps](decisions/fetching-and-catch-up.md)
- [Flow control: copies, the backlog and one scheduler](decisions/flow-control.md)
- [A gateway without keys and without a database](decisions/gateway.md)
- [The OpenAPI description is generated from the Rust types](decisions/generated-openapi-description.md)
- [What execution does in a ceremony](decisions/governance-execution.md)
- [An epoch ends by a signed handover](decisions/handover.md)
- [The index of the log](decisions/history-index.md)
- [Keeping history through damage, outages and changes of operators](decisions/history-survival.md)
- [Importing a book exactly once](decisions/import.md)
- [Interleaved SHA-256](decisions/interleaved-hashing.md)
- [A member whose peers were all replaced](decisions/introductions.md)
- [Who can obtain or destroy the group key](decisions/key-authority.md)
- [Key generation and resharing](decisions/key-generation.md)
- [Lanes: explicit digests instead of hash chains](decisions/lanes.md)
- [Handing the lead to a faulty operator](decisions/leader-hand-over.md)
- [The lifetime limit of a site](decisions/lifetime-limit.md)
- [Four limits of keys, proposals and archives that stay](decisions/limits-of-keys-and-proposals.md)
- [Limits of recovery](decisions/limits-of-recovery.md)
- [Limits that stay without a fix](decisions/limits-without-a-fix.md)
- [What an operator puts on its link](decisions/link-sharing.md)
- [Lost batches on the voting path](decisions/lost-batches.md)
- [An operator that cannot decrypt the next sharing](decisions/lost-ceremony-keys.md)
- [Overload: limits from the measured capacity](decisions/measured-capacity.md)
- [Flow control that follows the members that vote](decisions/members-that-vote.md)
- [Slow machines that every quorum needs](decisions/needed-slow-voters.md)
- [One definition of an operation](decisions/one-definition-of-an-operation.md)
- [Commits faster than the slowest needed signer](decisions/outrunning-the-slowest-member.md)
- [Signed answers and version ages in the packages](decisions/packages-signed-answers.md)
- [Parallel CI, and one build for all mutations](decisions/parallel-ci.md)
- [Pauses of needed machines, and lanes whose requests fail](decisions/pauses-and-failing-lanes.md)
- [Resources that many faulty peers use together](decisions/peer-resources.md)
- [Portfolio counts](decisions/portfolio-counts.md)
- [Protocol versions](decisions/protocol-versions.md)
- [Proofs of the past and of portfolios](decisions/proved-history.md)
- [Indexes for listings](decisions/query-indexes.md)
- [The read path](decisions/read-path.md)
- [The registrar](decisions/registrar.md)
- [Verification of request signatures](decisions/request-signatures.md)
- [The restart document](decisions/restart-document.md)
- [Restart](decisions/restart.md)
- [Restored backups](decisions/restored-backups.md)
- [Constants of the clients and of admission](decisions/rules-of-clients.md)
- [Constants of lanes and leader changes](decisions/rules-of-consensus.md)
- [Details of restarts, handovers and witnesses](decisions/rules-of-restarts-and-witnesses.md)
- [Constants of threshold signing](decisions/rules-of-signing.md)
- [Constants of catch-up, state sync and storage](decisions/rules-of-sync.md)
- [Heuristics of the command line, the page and an operator's checks](decisions/rules-of-the-command-line.md)
- [What the simulator and the testbed draw and model](decisions/rules-of-the-simulator.md)
- [Buffers and rates of the peer transport](decisions/rules-of-the-transport.md)
- [One serving state](decisions/serving-state.md)
- [A manual of half the length](decisions/short-manual.md)
- [Threshold and aggregate signatures](decisions/signature-schemes.md)
- [Signed answers](decisions/signed-answers.md)
- [Signing after an outage of any length](decisions/signing-outages.md)
- [Load in simulated time](decisions/simulated-load.md)
- [The simulator](decisions/simulator.md)
- [The client's share of the tail](decisions/slow-operators.md)
- [Honest successors under loss and load](decisions/slow-successors.md)
- [The CPU time of a starved operator](decisions/starved-operators.md)
- [State sync](decisions/state-sync.md)
- [The state tree](decisions/state-tree.md)
- [Totals for the system table](decisions/system-table-limits.md)
- [Closing a period after several faulty leaders](decisions/takeover.md)
- [Ten harvests](decisions/ten-harvests.md)
- [Peer transport and the threads of a node](decisions/transport.md)
- [The ledger does not check receipt numbers](decisions/unique-receipt-numbers.md)
- [Rounds and batches without a common beat](decisions/unpaced-rounds.md)
- [A slow start of verification jobs](decisions/verification-slow-start.md)
- [Dating a version by its age](decisions/version-ages.md)
- [Views, the result window and snapshots](decisions/views-and-snapshots.md)
- [A wallet in a web page](decisions/wallet.md)
- [The witness](decisions/witness.md)
- [The logic of the command line is a library](decisions/workflows-crate.md)

## measurements

- [The baseline](measurements/baseline.md)
- [The capacity estimate of `doctor`](measurements/capacity-estimate.md)
- [Check of the fixes to release 0.1.0](measurements/check-of-fixes.md)
- [Checks of the fixes after 0.3.0](measurements/checks-after-0.3.0.md)
- [Checks of protocol version 4](measurements/checks-of-protocol-version-4.md)
- [Throughput of one client process](measurements/client-throughput.md)
- [Release 0.3.0 on 100 machines](measurements/cluster-0.3.0.md)
- [Cold jobs over HTTPS](measurements/cold-jobs.md)
- [Compound faults on 100 machines](measurements/compound-faults.md)
- [Votes, ordering and pacing on the reference cluster](measurements/consensus-trade-offs.md)
- [Cost of protocol version 4](measurements/cost-of-protocol-version-4.md)
- [Cost of the fixes after 0.3.0](measurements/cost-of-the-fixes-after-0.3.0.md)
- [Cost of the correctness fixes on the main job](measurements/cost-of-the-fixes.md)
- [33 frozen operators on a lossy network](measurements/degraded-network.md)
- [Checks of the deployment files](measurements/deployment.md)
- [The fault matrix on one machine](measurements/fault-matrix.md)
- [Figures of release 0.1.0](measurements/figures-0.1.0.md)
- [Release 0.3.0 on one machine](measurements/figures-0.3.0.md)
- [One client process](measurements/figures-clients.md)
- [100 machines](measurements/figures-cluster.md)
- [Several faults at once](measurements/figures-compound-faults.md)
- [Execution and memory](measurements/figures-execution.md)
- [Figures of a long history and of dealings](measurements/figures-history-and-dealings.md)
- [Cold jobs over HTTPS](measurements/figures-https.md)
- [100 operators on one machine](measurements/figures-one-machine.md)
- [Components and peers](measurements/figures-peers.md)
- [Portfolio proofs](measurements/figures-portfolios.md)
- [Read, query and import performance](measurements/figures-reads.md)
- [Recovery and resharing performance](measurements/figures-recovery.md)
- [The tests of each hazard](measurements/hazards-and-their-tests.md)
- [Check of the promises of release 0.3.0](measurements/independent-check-0.3.0.md)
- [Check of clients' records on 100 local operators](measurements/independent-check-after-fixes.md)
- [Independent check of the promises](measurements/independent-check.md)
- [Measuring and checking block proofs](measurements/measuring-block-proofs.md)
- [Memory](measurements/memory.md)
- [Searches of the model checks](measurements/model-check-searches.md)
- [Model check of the consensus rules](measurements/model-check.md)
- [Needed slow operators on 100 machines](measurements/needed-slow-operators-on-100-machines.md)
- [100 operators on one machine](measurements/one-machine.md)
- [Packets on the slowest machine](measurements/packets.md)
- [Comparing with peers](measurements/peer-benchmarks.md)
- [From loopback to 100 machines](measurements/reference-cluster.md)
- [The last checks of release 0.3.0](measurements/release-checks-0.3.0.md)
- [The reproduction scripts against 0.3.0](measurements/reproduction-scripts-0.3.0.md)
- [Rerun of the scripts that first showed the bugs](measurements/rerun-of-reproductions.md)
- [Resharing on real processes under load](measurements/resharing-under-load.md)
- [Each patch of the detection of restores caused another fork or halt](measurements/restore-life-cycle-table.md)
- [Copied secrets could be confirmed below a signed block](measurements/restore-rules-model-check.md)
- [Slow operators on one machine](measurements/slow-operators-on-one-machine.md)
- [The slowest requests with 33 faulty operators](measurements/slowest-requests.md)
- [Three reports from checks of clients' records](measurements/traces-of-record-checks.md)
- [Upgrades to 0.3.0, by the changelog's steps](measurements/upgrades-to-0.3.0.md)
- [Where the time goes on 100 machines](measurements/where-the-time-goes.md)

## bugs/api

- [Missing history was reported as a permanent absence](bugs/api/acknowledged-request-not-found.md)
- [Old acknowledgments were unavailable in a halt](bugs/api/acknowledgment-unavailable-in-halt.md)
- [A burst of large frames closed an honest connection](bugs/api/burst-evicts-small-buffer.md)
- [An operator that caught up in a halt refused the latest checkpoint](bugs/api/catch-up-in-halt-hides-latest-checkpoint.md)
- [Headers sent ahead bypassed the rate limit](bugs/api/delayed-bodies-bypass-rate-limit.md)
- [An evicted connection kept its stream for ever](bugs/api/evicted-connection-keeps-stream.md)
- [A flood of multi-receipt requests shortened the proof window](bugs/api/flood-shortens-proof-window.md)
- [HTTP limits that locked out honest clients](bugs/api/http-limits.md)
- [History queries on a hung disk had no timeout](bugs/api/hung-history-query.md)
- [An operator with a hung bulk disk stayed ready](bugs/api/hung-read-reports-health.md)
- [An operator answered 404 for signed periods and committed blocks](bugs/api/missing-checkpoint-is-called-unsigned.md)
- [nginx stored unread responses on the disk](bugs/api/nginx-spools-unread-responses.md)
- [Lookups of old acknowledgments delay current ones](bugs/api/old-lookups-delay-current-blocks.md)
- [One account could fill every operator's disk](bugs/api/one-account-fills-the-log.md)
- [One address took all permits of history queries or of a mirror](bugs/api/one-address-takes-all-permits.md)
- [POST proofs were marked immutable](bugs/api/post-proofs-marked-immutable.md)
- [A block proof came beside a pending result](bugs/api/proof-beside-pending-result.md)
- [A proof or title got 500 while a segment was repaired](bugs/api/proof-gets-500-during-repair.md)
- [A proof of a signed period got `not_signed`](bugs/api/proof-of-signed-period-is-called-unsigned.md)
- [A pruning operator's stream omitted checkpoints without notice](bugs/api/pruning-stream-omits-checkpoints.md)
- [A receipt's history up to a named height was unavailable in a halt](bugs/api/receipt-history-unavailable-in-halt.md)
- [`POST /v1/receipts` mixed blocks](bugs/api/receipt-list-mixes-blocks.md)
- [One holder ended a site's splits](bugs/api/reserve-for-splits.md)
- [A paused operator denied an acknowledged serial](bugs/api/serials-omit-acknowledged-issue.md)
- [Limits that many clients share](bugs/api/shared-limits.md)
- [An operator that was slow before a halt refused proofs throughout it](bugs/api/shedding-persists-in-halt.md)
- [One signer's limit refuses a whole batch call](bugs/api/signer-limit-refuses-whole-call.md)
- [A page of a site's receipts skipped some](bugs/api/site-listing-skips-receipts.md)
- [A stalled core reported that it signed](bugs/api/stalled-core-reports-signing.md)
- [An operator whose secrets disk hung reported that it signed](bugs/api/stalled-secrets-disk-reports-signing.md)
- [A removed operator's stream seemed to omit 11 periods](bugs/api/stream-of-removed-operator.md)
- [The checkpoint stream omitted periods after an outage](bugs/api/stream-omits-checkpoints.md)
- [A title page for a low version read every block of its receipt](bugs/api/title-of-low-version-reads-all-blocks.md)
- [A checkpoint or block that was not fetched yet got 404](bugs/api/unfetched-checkpoint-looks-absent.md)
- [One address filled the kernel's socket buffers](bugs/api/unread-responses-fill-kernel-buffers.md)
- [Waiting submissions took memory outside the budget](bugs/api/waiting-submissions-exceed-memory.md)
- [Withholding the periods before a start](bugs/api/withholding-earlier-periods.md)
- [Three kinds of response lacked `no-store`](bugs/api/wrong-cache-headers.md)

## bugs/clients

- [An error advised repeating a release that would end a later pledge](bugs/clients/advice-to-repeat-ends-later-pledge.md)
- [A large batch outlasted its timeout in Rust](bugs/clients/batch-timeout-in-rust.md)
- [The borrowing-base examples crashed on a pruned registry](bugs/clients/borrowing-base-on-pruned-registry.md)
- [The pages of a busy account never had a suspension](bugs/clients/busy-account-misses-suspension.md)
- [Only some verifiers accepted a byte-order mark](bugs/clients/byte-order-mark-in-verifiers.md)
- [Running clients and mirrors stayed unusable after a reset of the registry's time](bugs/clients/clients-keep-future-period.md)
- [Clock measurements extended the timeout of a live read](bugs/clients/clock-measurements-extend-read-timeout.md)
- [A client returned an older checkpoint than it had verified](bugs/clients/clock-step-forgets-known-period.md)
- [A collateral check of no receipts passed](bugs/clients/collateral-check-passes-empty-list.md)
- [Concurrent releases were slow, and got false conflicts](bugs/clients/concurrent-releases-false-conflict.md)
- [One new receipt failed the concurrent releases of old pledges](bugs/clients/concurrent-releases-need-quorum.md)
- [A stored cursor skipped new changes after a declared loss](bugs/clients/cursor-of-lost-blocks.md)
- [The feed reported retained history as expired during an upgrade](bugs/clients/cursor-period-splits-history-holders.md)
- [Two silent gaps of the change feed](bugs/clients/cursors-and-suspensions.md)
- [`checkDealFile` refused the file of a registrar's act](bugs/clients/deal-file-of-act-is-malformed.md)
- [The gateway reported other holders' receipts as those of a deal](bugs/clients/deal-reports-foreign-new-receipts.md)
- [A delayed status gave an old live proof](bugs/clients/delayed-status-lowers-time-floor.md)
- [A transfer on a stalled link moved a later holding](bugs/clients/delayed-write-moves-later-holding.md)
- [The digest of an account's change page depended on the index](bugs/clients/digest-depends-on-index.md)
- [Hedges that faulty operators drop](bugs/clients/dropped-hedges.md)
- [After a failed measurement, a fast clock dated a request minutes ahead](bugs/clients/failed-measurement-dates-request-late.md)
- [A clock that is fast by more than the timeout fails live proofs](bugs/clients/fast-clock-fails-live-proof.md)
- [With a fast clock, the packages failed a write after a stale read](bugs/clients/fast-clock-write-fails-after-conflict.md)
- [Feeds omitted the acts that an appointment or a restart cancelled](bugs/clients/feed-omits-cancelled-registrar-act.md)
- [The gateway reported every hold to a lender if operators had no history index](bugs/clients/foreign-hold-without-index.md)
- [A registry file from a faulty operator gives false answers](bugs/clients/forged-operator-list.md)
- [Clients generated from the gateway's description did not work](bugs/clients/gateway-description-breaks-generators.md)
- [The gateway refused a committed submission whose upload stalled](bugs/clients/gateway-refuses-slow-body.md)
- [Writes expired after an outage, because their hedges came late](bugs/clients/hedges-after-an-outage.md)
- [Hedges made the packages fail a portfolio on a slow link](bugs/clients/hedges-fail-portfolio-download.md)
- [JavaScript errors repeated an operator's control characters](bugs/clients/javascript-operator-text-in-errors.md)
- [JavaScript kept sending after a bulk call had failed](bugs/clients/javascript-sends-after-rejected-call.md)
- [A corrected or paused clock let released collateral pass](bugs/clients/live-read-rests-on-device-clock.md)
- [The gateway refused a locked draft at the receipt's current version](bugs/clients/locked-draft-refuses-current-version.md)
- [A pledge that its pledgee had locked passed as collateral](bugs/clients/locked-pledge-passes-as-collateral.md)
- [A long title outlasted its period](bugs/clients/long-title.md)
- [`request` took two timeouts on a dead link](bugs/clients/lookup-takes-two-timeouts.md)
- [A mirror that started in a halt called signed periods unsigned](bugs/clients/mirror-denies-signed-period-in-halt.md)
- [The clients accept different forms of `NO_PROXY`](bugs/clients/no-proxy-forms.md)
- [Writes that were refused many times expire behind later ones](bugs/clients/oldest-writes-expire-after-outage.md)
- [An operator's error text controlled the terminal](bugs/clients/operator-text-in-errors.md)
- [A past link outage delays a live read](bugs/clients/outage-delays-later-live-read.md)
- [A bulk call of the packages took one timeout for each page in an outage](bugs/clients/packages-bulk-timeout.md)
- [The packages could not fetch a title that took over 64 s](bugs/clients/packages-busy-receipt-has-no-title.md)
- [A leader's clock lead made the packages return a needless conflict](bugs/clients/packages-clock-lead-false-version-conflict.md)
- [Other URLs for the same operators raised the agreement in the packages](bugs/clients/packages-other-urls-need-more-indexes.md)
- [The packages reported a pruned request as not found](bugs/clients/packages-pruned-request-not-found.md)
- [A stale portfolio moved the cursor of a package's tracker back](bugs/clients/packages-reconciliation-rewinds-cursor.md)
- [The packages signed a delayed release again for a later pledge](bugs/clients/packages-resigning-releases-later-pledge.md)
- [The packages refused a period that half of the operators served](bugs/clients/packages-restarts-refuse-named-period.md)
- [A constant latency kept the pages of the packages small](bugs/clients/packages-slow-acknowledgments-keep-batches-small.md)
- [With a slow clock, one faulty operator gave the packages an old live proof](bugs/clients/packages-slow-clock-old-proof.md)
- [One slow mirror made large portfolios fail in the packages](bugs/clients/packages-slow-mirror-fails-portfolio.md)
- [Bulk writes of the packages made no progress on a slow uplink](bugs/clients/packages-slow-uplink.md)
- [The packages called a committed write refused after stalled uploads](bugs/clients/packages-slow-upload-refused-but-applied.md)
- [One stale mirror failed every proof after an old acknowledgment](bugs/clients/packages-stale-mirror-fails-proof-after.md)
- [The packages counted removed operators toward `expired`](bugs/clients/packages-stale-registry-file-false-expired.md)
- [More than 256 pledgees stopped a package's tracker](bugs/clients/packages-tracker-with-many-pledgees.md)
- [A bank's page had later changes of a receipt that it had released](bugs/clients/page-has-foreign-changes.md)
- [The authority of a webhook hid the operators' root certificates](bugs/clients/private-authority-hides-system-roots.md)
- [A stale version failed a valid resale on a pruned registry](bugs/clients/pruned-history-gives-false-conflict.md)
- [The Python client stored cookies and sent plain HTTP through proxies](bugs/clients/python-cookies-and-proxies.md)
- [One rejection hung a Python process pool](bugs/clients/python-errors-hang-process-pool.md)
- [One operator made a Python client leak threads and sockets](bugs/clients/python-leaks-abandoned-calls.md)
- [Python left resubmitted requests unknown although all operators answered](bugs/clients/python-lookups-miss-their-deadline.md)
- [Python's live reads accepted a refusal after 5 s](bugs/clients/python-refuses-before-timeout.md)
- [Python calls failed after the main thread had ended](bugs/clients/python-thread-outlives-main-thread.md)
- [Concurrent releases expire while they wait for a quorum](bugs/clients/quorum-read-expires-old-releases.md)
- [A read outlasted `--timeout-seconds`](bugs/clients/read-outlasts-stated-timeout.md)
- [A reconciliation reported a lost cursor as an outage](bugs/clients/reconcile-hides-lost-cursor.md)
- [A committed write was reported as refused](bugs/clients/refused-but-committed.md)
- [A release soon after its pledge got a false conflict](bugs/clients/release-after-pledge-false-conflict.md)
- [Concurrent releases for many lenders timed out](bugs/clients/releases-of-many-lenders-time-out.md)
- [A restored gateway sent new changes under a used `webhook-id`](bugs/clients/restored-webhook-reuses-event-id.md)
- [Resubmitting expired requests took one timeout for each](bugs/clients/resubmission-hangs.md)
- [Retries can miss the only operator that answers](bugs/clients/retries-miss-only-operator.md)
- [A slow `recordRequest` made a quarter of a list expire](bugs/clients/serial-recorder-expires-requests.md)
- [A mirror and a gateway kept calling replaced operators](bugs/clients/services-keep-replaced-operators.md)
- [The wait for a shared call did not count toward the timeout](bugs/clients/shared-call-wait-exceeds-timeout.md)
- [A delayed `release` ended a later pledge](bugs/clients/signing-again-after-conflict.md)
- [A slow clock and one faulty operator gave an old live proof in Rust](bugs/clients/slow-clock-and-faulty-operator.md)
- [A slow clock let a lagging mirror's checkpoint pass as the latest](bugs/clients/slow-clock-old-checkpoint.md)
- [Downloads of proofs made no progress on a slow link](bugs/clients/slow-downlink.md)
- [A slow holder of history gave a false `period_expired`](bugs/clients/slow-holder-gives-period-expired.md)
- [Many releases of old pledges failed on a slow link](bugs/clients/slow-link-fails-releases.md)
- [One slow mirror failed a large portfolio in Rust](bugs/clients/slow-mirror-in-rust.md)
- [Pages with a high latency make a portfolio download fail](bugs/clients/slow-pages-expire-portfolio.md)
- [A slow link delayed each signature by 3 s](bugs/clients/slow-status-delays-each-signature.md)
- [Bulk commands made no progress on a slow uplink](bugs/clients/slow-uplink.md)
- [A smaller committee needs an honest sender](bugs/clients/smaller-past-committee.md)
- [One faulty operator gave a valid enforcement a final conflict](bugs/clients/stale-operator-rejects-valid-enforce.md)
- [A removed operator counted toward an agreement](bugs/clients/stale-registry-file.md)
- [A JavaScript tracker stored with `formatJson` resumed empty](bugs/clients/stored-tracker-loses-receipts.md)
- [Requests of `submitOperations` expired before they were sent](bugs/clients/submit-operations-expire.md)
- [A suspension that ended between two polls was not reported](bugs/clients/suspension-between-polls.md)
- [A title showed a cancelled receipt as active](bugs/clients/title-shows-retired-receipt-as-active.md)
- [Over 256 pledgees stopped a Rust tracker](bugs/clients/tracker-pledgees-in-rust.md)
- [Overlapping calls for one tracker repeated changes](bugs/clients/tracker-repeats-changes.md)
- [A tracker read a page again for each pledge](bugs/clients/tracker-rereads-page-for-each-pledge.md)
- [A JavaScript tracker restored from JSON skipped changes](bugs/clients/tracker-restored-skips-changes.md)
- [Two spellings of one URL counted as two operators](bugs/clients/two-spellings-of-one-url.md)
- [A gateway without its state volume started without webhooks](bugs/clients/unmounted-gateway-state.md)
- [The command line and the packages gave different verdicts](bugs/clients/verifier-order-of-checks.md)
- [`verify --pledgee` passed a pledge at a suspended site](bugs/clients/verify-passes-pledge-at-suspended-site.md)
- [A wider download window failed a portfolio on a slow link](bugs/clients/wider-window-expires-portfolio.md)

## bugs/commands

- [A blocked log collector prevented the exit after a failed write](bugs/commands/blocked-log-prevents-fatal-exit.md)
- [A blocked log collector stopped the operator](bugs/commands/blocked-log-stops-operator.md)
- [Titles and the feed omitted a second approver, and the seller of a part](bugs/commands/changes-omit-signing-delegates.md)
- [A collateral check of no receipts accepted a missing pledgee](bugs/commands/collateral-check-without-pledgee.md)
- [Two concurrent `init` commands both succeeded](bugs/commands/concurrent-init-replaces-identity.md)
- [Concurrent runs lost proofs from `--output`](bugs/commands/concurrent-output-loses-proofs.md)
- [A damaged site proof was reported as a wrong option](bugs/commands/damaged-site-proof-is-usage-error.md)
- [`deal draft` dropped a reference without a pledge](bugs/commands/deal-draft-drops-reference.md)
- [A swap of two parts was refused](bugs/commands/deal-part-after-other-party.md)
- [A repeated `deal submit` omitted what the deal had created](bugs/commands/deal-resubmission-omits-new-ids.md)
- [`deal show` said `open` or `signed` for deals that could not commit](bugs/commands/deal-review-lacks-ledger-rules.md)
- [A repeated `deal sign` said NOT LOCKED for a locked account](bugs/commands/deal-sign-reports-lock-as-failed.md)
- [The text of a deal misstated approvals, confirmations and pledges](bugs/commands/deal-text-misleads.md)
- [`doctor` counted approved newcomers toward the quorum](bugs/commands/doctor-counts-incoming-operators.md)
- [`doctor` counted removed operators as unreachable peers](bugs/commands/doctor-counts-removed-operators.md)
- [`doctor` failed before the first start had created `bulk_directory`](bugs/commands/doctor-fails-without-bulk-directory.md)
- [`doctor` hung if reads blocked and writes succeeded](bugs/commands/doctor-hangs-on-hung-reads.md)
- [`doctor` never ended while the secrets disk hung](bugs/commands/doctor-hangs-on-secrets-disk.md)
- [`doctor` succeeded in a halted registry](bugs/commands/doctor-hides-lost-quorum.md)
- [`doctor` passed while the share could not be stored](bugs/commands/doctor-ignores-unwritable-secrets.md)
- [`doctor` reported no quorum at a member that had missed a switch](bugs/commands/doctor-omits-members-after-missed-switch.md)
- [`collateral` exited with 1 for valid pledges on a slow link](bugs/commands/expired-period-exits-with-1.md)
- [A founder's backup did not rebuild after most founders had left](bugs/commands/founder-backup-lacks-group-key.md)
- [A registry never started after founders changed `data_directory`](bugs/commands/founding-with-changed-data-directory.md)
- [A full disk discarded a result with status 0](bugs/commands/full-standard-output.md)
- [`genesis` accepted sites from which no node starts](bugs/commands/genesis-accepts-unusable-sites.md)
- [`governance --url` ignored `HTTPS_PROXY`](bugs/commands/governance-ignored-proxy.md)
- [`governance` ignored SIGINT and SIGTERM after its acknowledgment](bugs/commands/governance-ignores-signals-after-commit.md)
- [A holder's `changes` had the lock of a deal, but not its unlock](bugs/commands/holder-feed-lacks-unlock.md)
- [`init` beside an old `escrow.key` made an escrow that no key decrypts](bugs/commands/init-beside-an-old-escrow-key.md)
- [Ctrl-C on a bulk write printed nothing](bugs/commands/interrupted-bulk-write.md)
- [An interrupted `governance propose` printed nothing](bugs/commands/interrupted-proposal-has-no-request-id.md)
- [An I/O error had the status of an invalid file](bugs/commands/io-error-exit-status.md)
- [`--json` printed nothing for an invalid argument](bugs/commands/json-for-invalid-argument.md)
- [Concurrent `keygen` runs replaced a key](bugs/commands/keygen-race.md)
- [A locked `--output` blocked a write for ever](bugs/commands/locked-output-file.md)
- [On Ubuntu Server, installing a package restarted the operator](bugs/commands/needrestart-restarts-the-operator.md)
- [`--output` and `--proof` with one path failed after the commit](bugs/commands/output-and-proof-name-one-file.md)
- [`--output` replaced a key file](bugs/commands/output-overwrites-key.md)
- [Output options replaced any file](bugs/commands/output-replaces-any-file.md)
- [A single write replaced saved request proofs](bugs/commands/output-replaces-proof.md)
- [`transfer --proof` ignored Ctrl-C after the commit](bugs/commands/proof-wait-ignores-signal.md)
- [Repeating `delegate add` removed the limits](bugs/commands/repeated-delegate-add-removes-limits.md)
- [`request --output` gave no outcome during a halt](bugs/commands/request-output-in-halt.md)
- [`request --output` exited with 1 for a committed request](bugs/commands/request-output-when-pruned.md)
- [`rotate-key` hid the deletion of delegates, and its repetition failed](bugs/commands/rotate-key-repetition.md)
- [Another user's key file could name a command to run](bugs/commands/signer-file-of-other-owner.md)
- [`split` blamed decimal places for an amount in another unit](bugs/commands/split-in-other-unit.md)
- [A failed `--output` hid a commit](bugs/commands/status-2-after-commit.md)
- [`status` passed with a lost escrow key, and failed for a node of 0.3.0](bugs/commands/status-misjudges-the-escrow-key.md)
- [`status` reported another operator](bugs/commands/status-of-other-operator.md)
- [`status` and `doctor` passed although the operator could not serve or rebuild](bugs/commands/status-passes-without-archive-or-group-key.md)
- [`status` succeeded in the middle of a backfill](bugs/commands/status-succeeds-during-backfill.md)
- [`1.000kg` was read as 1 kg](bugs/commands/thousands-point-in-argument.md)
- [The packages did not validate the time of a title](bugs/commands/title-time-not-validated.md)
- [A secrets volume that mounted late left the service stopped](bugs/commands/unmounted-secrets-stop-the-service.md)

## bugs/consensus

- [Dials to silent peers used up the file descriptors](bugs/consensus/dials-exhaust-descriptors.md)
- [Unauthenticated connections aborted the handshakes of peers](bugs/consensus/evicted-peer-handshakes.md)
- [Faulty peers saturate the incoming link](bugs/consensus/flooded-incoming-link.md)
- [One restored disk counted as a repeated fork](bugs/consensus/fork-penalty.md)
- [No peer connection over long round trips](bugs/consensus/handshake-over-long-round-trips.md)
- [An increased timeout outlasted the outage](bugs/consensus/increased-timeout-outlasts-outage.md)
- [An increased timeout outlasted a one-way partition](bugs/consensus/one-way-partition-keeps-timeout.md)
- [An operator that could only dial, or only be dialed, did not catch up](bugs/consensus/one-way-reachability.md)
- [An owner's lane comes first in a repair request](bugs/consensus/own-lane-first-in-repair.md)
- [A past disk stall delayed a leader change](bugs/consensus/past-disk-stall-blocks-leader-change.md)
- [A repeated proposal made a voter sync its vote again](bugs/consensus/repeated-vote-is-written-again.md)
- [Members that reported but did not vote hid the capacity](bugs/consensus/reports-without-votes-hide-the-capacity.md)
- [Backoff resets and replayed fork evidence](bugs/consensus/resets-and-replays.md)
- [Responses to faulty peers delayed votes](bugs/consensus/responses-delay-votes.md)
- [Saturated machines signed late](bugs/consensus/saturated-machines-sign-late.md)
- [Slow rounds used the time of later successors](bugs/consensus/slow-rounds-use-time-of-successors.md)
- [Slow votes and returning members interrupted signing for over 20 s](bugs/consensus/slow-votes-interrupt-signing.md)
- [A starved voter kept its clients](bugs/consensus/starved-voter-keeps-clients.md)
- [Writes starve while lanes equivocate](bugs/consensus/writes-starve-under-equivocation.md)

## bugs/csv

- [An account with an unquoted thousands separator lost its last digits](bugs/csv/account-shifts-row.md)
- [A `To:` line was taken for the header](bugs/csv/addressee-line-above-header.md)
- [Warehouse numbers under `Receipt` moved other receipts](bugs/csv/ambiguous-receipt-column.md)
- [A code before an account was refused as a shifted row](bugs/csv/code-column-refuses-valid-file.md)
- [A price with a currency sign shifted a row](bugs/csv/currency-value-shifts-row.md)
- [A time of day made a valid row look shifted](bugs/csv/date-with-time-refuses-valid-row.md)
- [Ditto marks dropped a row](bugs/csv/ditto-marks-merge-rows.md)
- [An export with a split or a pledge to account 0 did not import](bugs/csv/export-does-not-import.md)
- [An export did not escape a formula after a semicolon](bugs/csv/export-formula-after-semicolon.md)
- [An export with a locked or held receipt did not import](bugs/csv/export-of-locked-receipt.md)
- [`governance export` wrote the group key of another registry](bugs/csv/export-of-other-registry.md)
- [An export did not import if the number of a part was in use](bugs/csv/export-part-number-collision.md)
- [A number in an ignored column shifted a row](bugs/csv/ignored-column-shifts-row.md)
- [An import stopped midway at an account that requires consent](bugs/csv/import-ignores-consent.md)
- [An import stopped midway at a delegate's daily limit](bugs/csv/import-ignores-delegate-limit.md)
- [`import` issued a repeated number as a part of a split](bugs/csv/import-issues-original-and-parts.md)
- [Single, rounded and inner totals were issued as receipts](bugs/csv/import-issues-total-rows.md)
- [`import` did not check the limit of 256 totals](bugs/csv/import-limit-of-totals.md)
- [A dropped digit turned a thousands separator into a decimal one](bugs/csv/import-mixed-decimal-separators.md)
- [An import repeated numbers with thousands separators](bugs/csv/import-repeats-grouped-numbers.md)
- [The rerun of an import stopped after an upgrade](bugs/csv/import-rerun-after-upgrade.md)
- [A repeated `import` took `17` and `0017` for different content](bugs/csv/import-rerun-without-leading-zeros.md)
- [A number in an included column shifted a row](bugs/csv/included-column-shifts-row.md)
- [`issue` recorded the date of a slow clock](bugs/csv/issue-date-from-wrong-clock.md)
- [`issue` accepted a number whose parts were all cancelled](bugs/csv/issue-of-cancelled-parts.md)
- [A repeated `issue` failed on the next UTC day](bugs/csv/issue-rerun-after-midnight.md)
- [`issue` accepted values that an import refuses](bugs/csv/issue-skips-import-rules.md)
- [The import cache outlived a declared loss](bugs/csv/issued-cache-after-loss.md)
- [A row with a line break above the header was skipped](bugs/csv/multiline-row-above-header.md)
- [One mistyped quantity rescaled a column](bugs/csv/one-quantity-rescales-column.md)
- [`import` refused ordinary books as having a total](bugs/csv/ordinary-books-look-like-totals.md)
- [`1001` and `#1001` were two receipts](bugs/csv/other-spelling-issues-twice.md)
- [A thousands separator in a receipt id shifted a row](bugs/csv/receipt-id-shifts-row.md)
- [A round total of two rows imported as a receipt](bugs/csv/round-total-of-two-rows.md)
- [Rows above the header were dropped](bugs/csv/rows-above-header.md)
- [An unquoted thousands separator shifted a row](bugs/csv/shifted-row.md)
- [A site column overrode `--site`](bugs/csv/site-column-overrides-option.md)
- [A rerun of `transfer-file` failed on a slow link](bugs/csv/slow-link-fails-transfer-file-rerun.md)
- [Error values and totals passed as receipts](bugs/csv/spreadsheet-labels-as-numbers.md)
- [A footnote mark became a digit](bugs/csv/superscript-becomes-digit.md)
- [`1.200` bu was issued as 1.2 bu](bugs/csv/thousands-point-in-bushels.md)
- [`transfer-file` counted a sale that had been undone](bugs/csv/transfer-file-counts-enforced-receipt.md)
- [`transfer-file` moved two of three rows although one needed consent](bugs/csv/transfer-file-ignores-consent.md)
- [`transfer-file` guessed among receipts with one number](bugs/csv/transfer-file-repeated-number.md)
- [A repeated `transfer-file` failed without a history index](bugs/csv/transfer-file-rerun-needs-index.md)
- [With pruning, a repeated `transfer-file` failed after a resale](bugs/csv/transfer-file-rerun-pruned.md)
- [`transfer-file` reported a transfer that never happened](bugs/csv/transfer-file-skips-retired.md)
- [A price in another currency shifted a row](bugs/csv/unlisted-currency-shifts-row.md)

## bugs/ledger

- [A delegate could use all of its account's locks](bugs/ledger/delegate-fills-locks.md)
- [An expired delegate's key blocked its account](bugs/ledger/expired-delegate-adds-debt.md)
- [Other accounts could get a key rotation skipped](bugs/ledger/flood-of-key-rotations.md)
- [Others can fill the inner requests of a block (open)](bugs/ledger/inner-requests-fill-a-block.md)
- [One request blocked all keyless deals for eight minutes](bugs/ledger/keyless-deals-as-unknown-keys.md)
- [A new site took the other sites' reserved turnovers](bugs/ledger/new-quota-takes-reserved-turnovers.md)
- [One warehouse could fill every operator's memory](bugs/ledger/system-table-without-total.md)
- [A halt with blocks ended all proofs after 70 s](bugs/ledger/unsigned-periods-evict-views.md)

## bugs/membership

- [A returning member refused an old final block](bugs/membership/absent-member-refuses-old-final-block.md)
- [An absent signer of lost blocks could not sign after a switch](bugs/membership/absent-operator-after-switch.md)
- [A default directory without `secrets/` still yielded a share](bugs/membership/backup-holds-escrow-and-its-key.md)
- [Concurrent approvals give two members one API URL](bugs/membership/concurrent-approvals-repeat-api-url.md)
- [A copy of the epoch secrets yielded the next share](bugs/membership/copied-decryption-key.md)
- [A dead member delayed its replacement by an hour](bugs/membership/dead-member-delays-own-replacement.md)
- [Two members with one API URL blocked governance](bugs/membership/duplicate-api-url-blocks-governance.md)
- [A full secrets volume blocked the replacement of a stopped member](bugs/membership/full-secrets-volume-blocks-switch.md)
- [Removed operators could stop before anyone could introduce their successors](bugs/membership/handover-ends-before-an-introduction.md)
- [Hung reads of history blocked the writes of secrets](bugs/membership/hung-history-keeps-old-share.md)
- [A newcomer that lagged at the switch could not vote](bugs/membership/lagging-newcomer-loses-its-fence.md)
- [An approval just after the activation failed](bugs/membership/late-activation-approval.md)
- [A member without its key of a ceremony stalled the replacement of another](bugs/membership/lost-key-stalls-a-replacement.md)
- [Newcomers that were lost after a ready switch blocked every later resharing](bugs/membership/lost-newcomers-block-governance.md)
- [A lost share waited an hour for an absent newcomer](bugs/membership/lost-share-waits-for-newcomer.md)
- [A member without a record of a removed operator refuses it](bugs/membership/members-forget-removed-operator.md)
- [Another operator's file in a shared escrow failed `escrow restore`](bugs/membership/neighbor-file-blocks-escrow-restore.md)
- [A newcomer dialed only the addresses of the genesis](bugs/membership/newcomer-dials-genesis-addresses.md)
- [A member erased a decryption key whose registration then committed](bugs/membership/pending-decryption-key-is-erased.md)
- [Read errors in the secrets directory dropped or multiplied the share](bugs/membership/read-errors-in-secrets.md)
- [An interim ceremony does not consume a refresh](bugs/membership/refresh-during-interim-ceremony.md)
- [One refresh did not always revoke a stolen copy](bugs/membership/refresh-keeps-copied-key.md)
- [A change of members silently dropped the history of removed operators](bugs/membership/removed-operator-hands-over-history.md)
- [A removed operator reported the root of a lost block](bugs/membership/removed-operator-reports-lost-root.md)
- [Removed operators switched without the next committee](bugs/membership/removed-operators-stop-before-handover.md)
- [The node kept encrypting to a destroyed escrow key](bugs/membership/replaced-escrow-key-is-ignored.md)
- [A cancelled switch in restored data replaced the record of the next committee](bugs/membership/replayed-switch-overwrites-successor.md)
- [A recipient counted toward a switch before it knew that its share was erased](bugs/membership/report-precedes-execution.md)
- [Two restores during a ceremony lost the group key](bugs/membership/restores-during-a-ceremony-lose-the-group-key.md)
- [Two stalled ceremonies had no timeout](bugs/membership/stalled-ceremony-has-no-timeout.md)
- [A change of members lost the group key if recipients lost their keys after reporting](bugs/membership/switch-rests-on-old-reports.md)
- [A switch did not wait for a holder that was silent for 5 s](bugs/membership/switch-skips-silent-holder.md)
- [Newcomers without vote keys reported ready after a declared loss](bugs/membership/undone-removal-admits-erased-vote-keys.md)
- [An unwritable secrets directory ended the process](bugs/membership/unwritable-secrets.md)
- [The upgrade from 0.2.0 missed the start and the end of a change of members](bugs/membership/upgrade-misses-pending-change.md)
- [A withheld final commit can still divide the endorsers of a restart](bugs/membership/withheld-final-commit.md)

## bugs/restarts

- [`restart accept-secrets` accepted a proven rollback](bugs/restarts/accept-secrets-erases-evidence.md)
- [Applying an old document accepted copied secrets](bugs/restarts/apply-accepts-copied-secrets.md)
- [A backup with an empty `origin.public` forked when it was restored](bugs/restarts/backup-of-accepted-secrets.md)
- [A copy with every block but no snapshot could not restart the registry](bugs/restarts/backup-without-snapshot.md)
- [A restart of the process adopted a backward step of the clock](bugs/restarts/backward-step-is-adopted-at-restart.md)
- [An operator that had restored its data confirmed copied secrets](bugs/restarts/behind-operator-confirms-copies.md)
- [A restart waited for the newcomers of a cancelled switch](bugs/restarts/cancelled-switch-halts-restart.md)
- [A restore of only the differing secrets forked after a rollback](bugs/restarts/checksum-restore-after-rollback.md)
- [A `chown` during a rollback halted the next upgrade](bugs/restarts/chown-during-rollback.md)
- [Copied secrets endorsed too short an exclusion](bugs/restarts/copied-secrets-endorse-short-exclusion.md)
- [The registry stayed halted after past clocks were corrected](bugs/restarts/corrected-past-clock.md)
- [Corrupt guard files counted as absent](bugs/restarts/corrupt-guard-files.md)
- [`draft` cited newcomers as evidence that nothing was lost](bugs/restarts/draft-counts-newcomers.md)
- [A backup with an empty `last-write.public` hid its restore](bugs/restarts/empty-last-write-hides-restore.md)
- [`endorse` called a certain loss possible](bugs/restarts/endorse-understates-loss.md)
- [An absent operator followed an abandoned final block](bugs/restarts/following-abandoned-final-blocks.md)
- [Operators followed a superseded restart document](bugs/restarts/following-superseded-documents.md)
- [A quorum that started with a future clock signed future periods](bugs/restarts/future-clock-start.md)
- [A guard file that was overwritten in place went unnoticed](bugs/restarts/guard-overwritten-in-place.md)
- [A halt proof of lost blocks stopped an honest operator](bugs/restarts/halt-proof-of-lost-blocks.md)
- [An interrupted `restart apply` looks like a restore](bugs/restarts/interrupted-apply-looks-restored.md)
- [A leader's clock lead made records stale](bugs/restarts/leader-clock-lead-stale-record.md)
- [A committee without shares took over after a loss had undone version 3](bugs/restarts/loss-undoes-version-3.md)
- [A lost snapshot set the number of holders that it needed](bugs/restarts/lost-snapshot-sets-own-holder-threshold.md)
- [A client refused a period that half of the operators served](bugs/restarts/named-period-after-restarts.md)
- [Operators with one configuration directory removed each other's witness](bugs/restarts/neighbor-removes-witness.md)
- [Newcomers fork the registry by restoring a copy from before their first start](bugs/restarts/newcomer-backup-after-init.md)
- [A newcomer could not start from the files of the backup table](bugs/restarts/newcomer-backup-incomplete.md)
- [A newcomer installed a snapshot that a restart had declared lost](bugs/restarts/newcomer-installs-lost-snapshot.md)
- [An earlier restart document halted the members during a later change](bugs/restarts/past-restart-halts-later-change.md)
- [A restart that the previous release had applied looked like restored secrets](bugs/restarts/previous-release-restart-is-copied.md)
- [An intact operator joined a fork whose first blocks were pruned](bugs/restarts/pruned-fork.md)
- [A reboot without the data volume made its log distrusted](bugs/restarts/reboot-without-the-data-volume.md)
- [A rebuild deleted the only snapshots with acknowledged transfers](bugs/restarts/rebuild-deletes-newest-snapshots.md)
- [After a switch, a wiped member installed a snapshot that was declared lost](bugs/restarts/rebuild-installs-lost-snapshot.md)
- [Data of lost blocks was still served after a restart](bugs/restarts/remains-of-lost-blocks.md)
- [A restart document and a resharing during a rollback halted the next upgrade](bugs/restarts/restart-and-refresh-during-rollback.md)
- [A restart ignored a snapshot above the end of the log](bugs/restarts/restart-below-snapshot.md)
- [The old committee signed after a restart although the next one had taken over](bugs/restarts/restart-beside-next-committee.md)
- [A restart undid an acknowledged block that intact disks held](bugs/restarts/restart-drops-certified-block.md)
- [A restart document during a rollback looked like copied secrets](bugs/restarts/restart-during-rollback.md)
- [A restart during the download of the terms never resumed](bugs/restarts/restart-during-terms-download.md)
- [A process restart made a halted operator join a fork](bugs/restarts/restart-forgets-conflict.md)
- [An operator that restarted in a halt served no proof](bugs/restarts/restart-in-halt-serves-no-proof.md)
- [A backup from just after a resharing could not restart the registry](bugs/restarts/restart-needs-lost-epoch-block.md)
- [A restart with a loss returned to former addresses](bugs/restarts/restart-returns-to-old-addresses.md)
- [A restart made a finished handover pending for good](bugs/restarts/restart-revives-handover.md)
- [A restart shortens the window of 32 provable periods](bugs/restarts/restart-shortens-proof-window.md)
- [A restart without a loss could hand the key to a committee without shares](bugs/restarts/restart-undoes-cancellation.md)
- [A restart from copied secrets declared no loss](bugs/restarts/restart-with-copied-secrets.md)
- [A restart from before a resharing was applied and never signed](bugs/restarts/restart-with-erased-shares.md)
- [A restart document was accepted although it could not reset block time](bugs/restarts/restart-without-time-reset.md)
- [A checksum restore of the previous release's backup forks](bugs/restarts/restore-of-previous-release-backup.md)
- [A restore without the guard files passed as release 0.1.0](bugs/restarts/restore-without-guard-files.md)
- [Restored operators refused the only current snapshot](bugs/restarts/restored-operators-refuse-only-snapshot.md)
- [A restore of `restart.public` looked like `restart apply`](bugs/restarts/restored-restart-record.md)
- [A recipient that rolls back hides its erased share](bugs/restarts/rollback-retracts-no-report.md)
- [A slow clock confirms a lost snapshot](bugs/restarts/slow-clock-confirms-lost-snapshot.md)
- [An operator that started 1 to 2 s ahead kept its time](bugs/restarts/small-clock-lead-at-start.md)
- [A snapshot of lost blocks survived a restart and a rebuild](bugs/restarts/snapshot-of-lost-blocks-survives-a-rebuild.md)
- [A resharing during a rollback hid a later restore](bugs/restarts/stale-last-write-hides-restore.md)
- [One start without the data volume made an intact vote log distrusted](bugs/restarts/start-without-the-data-volume.md)
- [A recorded conflict halts a quorum that has returned](bugs/restarts/stored-conflict-halts-own-chain.md)
- [`exclusions.public` kept the exclusion of a superseded document](bugs/restarts/superseded-exclusion-stays.md)
- [An upgrade right after `restart apply` of the previous release halted](bugs/restarts/upgrade-after-restart-apply.md)
- [The voters' clock lead made a live proof stale](bugs/restarts/voter-clock-lead-stale-proof.md)
- [A quorum that restored whole directories forked the registry](bugs/restarts/whole-directory-restore.md)

## bugs/reviews

- [Cheating in deals](bugs/reviews/cheating-in-deals.md)
- [Cheating with the registrar and the gateway](bugs/reviews/cheating-the-registrar.md)
- [Review of the protocol code](bugs/reviews/code-review.md)
- [Cryptography review](bugs/reviews/cryptography-review.md)
- [A second reading of the dealing code](bugs/reviews/dealing-review.md)
- [Exemptions and medians in the checks](bugs/reviews/exemptions-in-checks.md)
- [Two failing seeds in 100,000](bugs/reviews/failing-seeds.md)
- [Faults of snapshots and retired receipts](bugs/reviews/faults-of-retired-receipts.md)
- [Faults on real processes after the changes to pacing, batches and block proofs](bugs/reviews/faults-on-real-processes.md)
- [Attempts to forge block proofs](bugs/reviews/forging-block-proofs.md)
- [Two limits of one fixed group key](bugs/reviews/limits-of-threshold-keys.md)
- [Four local fixes](bugs/reviews/local-fixes.md)
- [The limits that the seam reviews left open](bugs/reviews/open-seams.md)
- [The dealing code against the paper](bugs/reviews/paper-comparison.md)
- [Documented limits that stay](bugs/reviews/remaining-limits.md)
- [Liveness limits that have a test but no fix](bugs/reviews/remaining-liveness-limits.md)
- [Tests that had become weaker](bugs/reviews/restored-tests.md)
- [Restores, reboots and restart documents on real operators](bugs/reviews/restores-and-reboots-of-real-operators.md)
- [Review of the tests that changed after 0.2.0](bugs/reviews/review-of-changed-tests-0.3.0.md)
- [Review of the tests that changed with flow control](bugs/reviews/review-of-changed-tests.md)
- [Review of the changed tests and of the removed known issues](bugs/reviews/review-of-removed-known-issues.md)
- [Review of the speed changes since `70071f00`](bugs/reviews/review-of-speed-changes.md)
- [Review of the changed tests, limits and rules after 0.3.0](bugs/reviews/review-of-tests-and-limits-after-0.3.0.md)
- [Review of the last changes before 0.3.0](bugs/reviews/review-of-the-last-changes-before-0.3.0.md)
- [Review of the fixes and the acknowledgment path](bugs/reviews/seam-review-of-fixes.md)
- [Review of the transport, shares, admission and execution](bugs/reviews/seam-review-of-inputs.md)
- [Review of claims and messages](bugs/reviews/seam-review-of-messages.md)
- [Second whole review, starting from the restart document](bugs/reviews/seam-review-of-restart.md)
- [Review of the trees, indexes and parameters](bugs/reviews/seam-review-of-state.md)
- [Third review: superseded restart documents and shared budgets](bugs/reviews/seam-review-of-superseded-documents.md)
- [Fourth review: withheld commits of final blocks](bugs/reviews/seam-review-of-withheld-commits.md)
- [Whole review of what a minority controls](bugs/reviews/seam-review-whole.md)
- [Reviews of the seams](bugs/reviews/seam-reviews.md)
- [Suspicions that lie outside the assumptions](bugs/reviews/suspicions-outside-the-assumptions.md)
- [An independent trial of the wallet, the keys and the package](bugs/reviews/wallet-and-keys-trial.md)

## bugs/storage

- [An altered block below a gap halted its operator](bugs/storage/altered-block-below-gap.md)
- [An altered block halted its operator as if it were abandoned](bugs/storage/altered-block-halts-operator.md)
- [The archive was only sampled for damage](bugs/storage/archive-is-only-sampled.md)
- [Four assumptions about the archive library were wrong](bugs/storage/archive-library-mismatches.md)
- [A replay that met an outage of the archive never resumed](bugs/storage/archive-outage-stops-replay.md)
- [A later `bulk_directory` hid sharded history](bugs/storage/bulk-directory-drops-shards.md)
- [Setting `bulk_directory` preferred an older copy of the terms](bugs/storage/bulk-directory-prefers-stale-copy.md)
- [A member claimed to retain history during an outage of its archive](bugs/storage/chunk-cache-hides-archive-outage.md)
- [A corrupt last write looked torn](bugs/storage/corrupt-last-write-looks-torn.md)
- [One corrupt record removed an intact index file](bugs/storage/corrupt-record-removes-index-run.md)
- [A foreign or unmounted bulk directory was accepted](bugs/storage/foreign-bulk-directory.md)
- [Another registry's retired receipts were served](bugs/storage/foreign-retired-file.md)
- [History that release 0.1.0 had backfilled never got its frontiers](bugs/storage/frontier-migration-never-ends.md)
- [A full disk is not pruned during a backfill](bugs/storage/full-disk-during-backfill.md)
- [A start on a full disk pruned unsigned periods](bugs/storage/full-disk-prunes-unsigned-periods.md)
- [A start during an archive outage lost the disk reserve](bugs/storage/full-disk-reserve-is-lost.md)
- [Eight hung calls disabled a directory archive](bugs/storage/hung-archive-calls.md)
- [An operator served blocks that a restart had declared lost](bugs/storage/lost-blocks-from-archive.md)
- [Damage revived the records of a diverged state](bugs/storage/lost-diverged-entry.md)
- [A bucket with an Object Lock retention accepted no upload](bugs/storage/object-lock-bucket-refuses-uploads.md)
- [A start with older data destroyed newer terms](bugs/storage/old-data-truncates-bulk-terms.md)
- [Lookups of old requests filled the disk of a pruning operator](bugs/storage/old-request-lookup-fills-pruning-disk.md)
- [A committed request was `null` after its segment was overwritten](bugs/storage/overwritten-segment-answers-null.md)
- [Failed rebuilds accumulated partial snapshots](bugs/storage/partial-snapshots-accumulate.md)
- [Recovery took a frame from the bytes of a request](bugs/storage/planted-frame-behind-damage.md)
- [One proof made every operator rebuild](bugs/storage/proof-of-a-small-tree.md)
- [A read-only configuration directory prevented the first start](bugs/storage/read-only-initial-log-prevents-start.md)
- [A repair dropped intact pages when descriptors ran out](bugs/storage/repair-without-descriptors.md)
- [`restart` took a log whose last block is archived for an empty one](bugs/storage/restart-ignores-archived-blocks.md)
- [A restart lost the progress of an index merge](bugs/storage/restart-loses-index-merge.md)
- [A rebuild overwrote retired receipts of an unknown version](bugs/storage/retired-file-of-unknown-version.md)
- [A segment claimed execution records that it lacked](bugs/storage/segment-claims-missing-executions.md)
- [Pruning ignored a shorter snapshot interval](bugs/storage/segment-length-ignores-parameters.md)
- [A slow archive delayed all requests of peers](bugs/storage/slow-archive-delays-peers.md)
- [An unfinished index merge stayed in the data directory](bugs/storage/temporary-file-stays-in-data-directory.md)
- [A throttled bucket lost the history at a switch](bugs/storage/throttled-bucket-loses-history.md)
- [One read error hid a manifest file until a restart](bugs/storage/transient-manifest-error-hides-archive.md)
- [Data that could not be read for a moment was treated as damaged](bugs/storage/unavailable-taken-for-corrupt.md)
- [State sync overwrote terms of an unknown format version](bugs/storage/unknown-terms-version-is-overwritten.md)
- [An archive was created below its mount point](bugs/storage/unmounted-archive-is-written.md)
- [An unmounted escrow was written to the local disk](bugs/storage/unmounted-escrow-is-written.md)
- [One file that could not be opened ended the operator](bugs/storage/unopenable-files-end-process.md)
- [An unreadable archive object was never repaired](bugs/storage/unreadable-archive-object-is-never-repaired.md)
- [An unreadable manifest prevents the start with a new bulk directory](bugs/storage/unreadable-manifest-prevents-start.md)
- [An unreadable segment caused a crash loop at the next shard](bugs/storage/unreadable-segment-crashes-shard-creation.md)
- [A failed read of old history ended the process](bugs/storage/unreadable-segment-ends-process.md)
- [Some results of release 0.1.0 cannot be recovered (open)](bugs/storage/unrecovered-results-of-first-release.md)
- [Nothing checked the summary of a pruned chunk](bugs/storage/unverified-chunk-summary.md)

## bugs/sync

- [A backfill delays the live blocks on a slow link](bugs/sync/backfill-delays-live-blocks.md)
- [The backfill filled the disk during an outage of the archive](bugs/sync/backfill-fills-disk-of-archiving-operator.md)
- [A backfill kept its peers' deleted snapshots open](bugs/sync/backfill-pins-deleted-snapshots.md)
- [A new target during the listing of the terms stalled the rebuild](bugs/sync/changed-snapshot-during-listing.md)
- [A transient read error hid a checkpoint from peers until a restart](bugs/sync/checkpoints-are-never-rechecked.md)
- [One damaged chunk in the only copy of old terms blocks wiped operators](bugs/sync/damaged-only-copy-of-old-terms.md)
- [Snapshot downloads kept an operator from catching up](bugs/sync/download-starves-catch-up.md)
- [Block signatures left with their holders](bugs/sync/handover-omits-block-signatures.md)
- [No backfill passed blocks that all had pruned](bugs/sync/history-below-pruned-blocks.md)
- [Unreadable checkpoints counted as unsigned periods](bugs/sync/history-complete-without-checkpoints.md)
- [Newcomers skipped blocks after they had reported ready](bugs/sync/history-gap-after-ready-report.md)
- [A removed operator that cannot dial hands over no history](bugs/sync/inbound-only-holder-never-hands-over.md)
- [Interleaved damage stopped the backfill, and contiguous damage slowed it](bugs/sync/interleaved-damage-stops-backfill.md)
- [A newcomer caught up too slowly from an old snapshot](bugs/sync/newcomer-catches-up-from-an-old-snapshot.md)
- [Peers of the previous release send large pages to a paced backfill](bugs/sync/old-peers-overfill-paced-backfill.md)
- [One corruption caused two rebuilds](bugs/sync/one-corruption-two-rebuilds.md)
- [Blocks from a peer end the retry of a replay](bugs/sync/peer-blocks-end-replay-retry.md)
- [Pruning removed the blocks of an unsigned period](bugs/sync/pruning-passes-unsigned-periods.md)
- [An executed request was never acknowledged under pruning](bugs/sync/pruning-quorum-lacks-unsigned-block.md)
- [An operator that rebuilt after a partition lacked a checkpoint 10 s later](bugs/sync/rebuild-after-partition-misses-a-checkpoint.md)
- [A rebuild forgot the voted blocks and a conflict](bugs/sync/rebuild-forgets-voted-blocks.md)
- [A rebuild never ended if copying its own chunks was slow](bugs/sync/slow-chunk-reuse-never-finishes.md)
- [A slow rebuild never finished](bugs/sync/slow-rebuild-never-finishes.md)
- [A slow sync hid acknowledged transfers from history pages](bugs/sync/slow-sync-stale-history.md)
- [Clients gave up before they asked the only holder of old history](bugs/sync/sole-history-holder-is-not-asked.md)
- [A restored data directory replaced newer block signatures](bugs/sync/stale-block-signatures.md)
- [Disks that were replaced in turn lost the old terms everywhere](bugs/sync/successive-wipes-lose-old-terms.md)
- [A transient read error replaced history with zeros](bugs/sync/transient-read-error-zeroes-history.md)

## bugs/tests

- [Tests of call counts failed when the machine stalled](bugs/tests/call-counts-under-stalls.md)
- [Four simulator tests passed only with their seeds](bugs/tests/load-tests-depend-on-their-seeds.md)
- [Three tests failed by chance on a busy machine](bugs/tests/page-result-read-in-parts.md)
- [A simulated flood forked its own lane by accident](bugs/tests/simulated-flood-forks-its-lane.md)
- [A simulated process generated a key of the founding again](bugs/tests/simulated-process-repeats-a-key.md)
- [A simulated read never learned of the next committee](bugs/tests/simulated-read-keeps-replaced-operators.md)
- [The operators of `stale_block` sometimes told no lie](bugs/tests/stale-block-liar-did-not-lie.md)
- [A test opened two proposals of one operator within a second](bugs/tests/test-exceeds-proposal-rate.md)
- [A test failed by chance before its first assertion](bugs/tests/test-kills-before-first-manifest.md)
- [A test proposed a change for an outdated roster](bugs/tests/test-proposes-outdated-roster.md)
- [Tests with wall-clock limits competed for the processors](bugs/tests/tests-compete-for-processors.md)

## bugs/web

- [Misleading screens of the wallet and the page](bugs/web/misleading-screens.md)
- [A recent file stayed green after its pledge had moved](bugs/web/page-changed-since-file.md)
- [The next field covered the end of the time](bugs/web/page-covered-time-field.md)
- [Tables cut off account ids](bugs/web/page-cut-off-accounts.md)
- [A fast clock made a live portfolio look old](bugs/web/page-fast-clock.md)
- [After Back, the form asked for a hidden field](bugs/web/page-form-after-back.md)
- [The page rejected the receipt that its search had found](bugs/web/page-found-number-mismatch.md)
- [A collapsed condition applied unseen](bugs/web/page-hidden-conditions.md)
- [The page named a false cause if it reached too few operators](bugs/web/page-hides-unreachable-operators.md)
- [The page showed a locked pledge as green](bugs/web/page-locked-pledge.md)
- [Valid site proofs were called malformed](bugs/web/page-other-kinds-of-file.md)
- [A part was confirmed as the whole number](bugs/web/page-part-of-split.md)
- [A live proof replaced the old proof of a split receipt](bugs/web/page-period-of-split-receipt.md)
- [A borrower's portfolio showed no collateral](bugs/web/page-pledges-to-others.md)
- [Two errors did not name their cause](bugs/web/page-raw-error-messages.md)
- [The page compared numbers more strictly than an import](bugs/web/page-receipt-number-spelling.md)
- [The page accepted a repeated field in a list of request proofs](bugs/web/page-repeated-field-in-list.md)
- [The page called a valid request proof in a list altered](bugs/web/page-rounds-integers-in-list.md)
- [The page ignored the entered site](bugs/web/page-site-not-compared.md)
- [A slow clock kept an old verdict green](bugs/web/page-slow-clock.md)
- [The page showed today's standing under a past date](bugs/web/page-standing-of-another-time.md)
- [The page read no fields from terms with white space](bugs/web/page-terms-with-spaces.md)
- [The time of a history row gave the previous holder](bugs/web/page-time-of-history-row.md)
- [With a slow clock, the page refused a live title](bugs/web/page-title-with-slow-clock.md)
- [The health of the operators had no time](bugs/web/page-undated-operator-health.md)
- [A request for the history was ignored for a file](bugs/web/page-unverified-history.md)
- [Back after a sale showed a failure](bugs/web/wallet-back-after-sale.md)
- [The wallet called a completed deal "Not done"](bugs/web/wallet-completed-deal-not-done.md)
- [An eviction during the enrolment lost the account](bugs/web/wallet-eviction-during-enrolment.md)
- [An expired lock led to advice without its button](bugs/web/wallet-expired-lock.md)
- [An expired request made an open deal look dead](bugs/web/wallet-expired-request-of-open-deal.md)
- [The wallet issued an invisible number and an ancient date](bugs/web/wallet-invalid-ticket-fields.md)
- [A late result replaced the clerk's next form](bugs/web/wallet-late-ticket-result.md)
- [The wallet showed a deal as open that could not commit](bugs/web/wallet-open-deal-that-cannot-commit.md)
- [A replaced phone took the account back](bugs/web/wallet-replaced-phone.md)
- [Another spelling of a ticket number issued the grain twice](bugs/web/wallet-similar-ticket-numbers.md)

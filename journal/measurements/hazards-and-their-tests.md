# The tests of each hazard

This list is from the development of release 0.3.0.

## Hazards and their tests

Run a test with `cargo test --workspace NAME`.

| Lanes | Tests |
|---|---|
| Batch and single signature checks differ | `accept_all_small_order_encodings`, `refuse_small_order_and_off_curve_account_keys` |
| A batch's validity depends on local state | `drop_only_lane_with_invalid_request_signature` (consensus has no access to the ledger) |
| Batches reach only 34 honest operators | `keep_leader_when_lanes_reach_a_subset_and_votes_are_withheld` |
| An owner forks its lane | `agree_when_lanes_proposals_votes_and_shares_fork` |
| Lanes flood or carry invalid signatures | `serve_honest_lanes_during_a_flood`, `keep_leader_when_lanes_carry_invalid_signatures` |
| A copy has another signature, or its lane never commits it | `verify_copies_once_but_another_signature_of_the_same_id_again`, `send_copy_if_the_other_batch_does_not_commit` |
| A lane evades flow control | `apply_quota_to_fetched_batches`, `charge_no_quota_for_batches_after_a_gap`, `prove_fork_without_verifying_its_payload` |
| Honest owners restart together | `fork_no_honest_lane_after_a_joint_restart`, `reveal_own_batch_only_once_it_is_durable` |
| One bad lane makes every combined check fail | `combine_lanes_that_arrive_during_a_job_and_isolate_a_former_culprit` |
| An operator is slow | `fetch_only_as_many_batches_as_the_window_has_room_for`, `commit_waiting_batches_without_verifying_them`, `serve_a_peer_at_two_equal_shares`, `repeat_complaint_rarely` |
| The load exceeds the capacity | `sign_on_time_and_keep_the_rate_under_overload`, `sign_on_time_with_half_of_the_cpu_time_that_the_load_needs`, `drop_request_that_expires_before_a_block_can_order_it`, `close_window_while_execution_is_behind` |
| Accounts flood every operator | `admit_every_light_signer_beside_flooding_accounts`, `send_request_of_quiet_account` (two tests), `limit_rejected_requests_and_their_copies` |
| Busy lanes starve another | `order_last_lane_when_equal_shares_exceed_a_block`, `order_large_batch_while_other_lanes_use_their_whole_shares` |

| Consensus | Tests |
|---|---|
| Leaders fail in a row | `sign_on_time_despite_six_stalling_leaders_in_a_row`, `keep_honest_successor_when_all_operators_are_slow`, `leave_time_for_an_honest_successor_after_six_stalling_leaders_despite_slow_rounds` |
| One operator times out alone | `keep_voting_in_the_view_after_timing_out_alone`, `sign_complaint_only_while_a_quorum_complains` |
| Every leader would be saturated | `excuse_a_queue_but_no_omitted_lane_while_the_registry_is_busy`, `keep_honest_successors_without_headroom` |
| A leader informs only a quorum | `sign_on_time_when_the_leader_informs_only_a_quorum` |
| A leader is slow, stale, censors or withholds | `replace_a_leader_that` (five tests) |
| Byzantine peers frame an honest leader | `keep_leader_when_peers_report_false_heights_and_tips`, `count_batch_as_omitted_only_from_when_it_is_within_quota`, `count_batch_as_omitted_only_from_when_quorum_reports_it`, `fetch_batches_that_owner_delays_for_this_operator_alone` |
| TLS records without messages occupy the core's thread | `limit_rate_of_short_tls_records`, `limit_rate_of_key_updates_across_connections`, `divide_one_message_rate_among_many_peers` |
| Responses to faulty peers delay votes | `keep_leader_and_latency_while_faulty_peers_flood_it_with_requests`, `give_only_control_connections_a_higher_priority` |
| Many peers fill their buffers | `limit_partial_frames_of_all_peers_together`, `limit_queued_responses_of_all_peers_together_but_keep_broadcasts`, `keep_largest_frame_while_many_links_fill_the_budget` |
| Many peers use every serving rate | `serve_largest_block_three_times_in_two_rounds`, `share_rate_of_proposed_batches_among_voters`, `share_one_rate_among_all_budgets_and_keep_share_of_rebuilding_peer` |
| Handshakes occupy the other threads | `limit_rate_of_handshakes` |
| One time source steps every clock | `sign_true_periods_after_all_clocks_jump_briefly`, `add_up_small_steps`, `sign_true_periods_after_each_operator_restarts_with_a_future_clock` |
| False clocks move block time | `keep_block_time_true_despite_false_clocks` |
| Exactly a quorum restarts after voting | `resume_after_a_power_loss_of_exactly_a_quorum` |
| A write is torn or fails | `keep_acknowledged_requests_through_repeated_power_losses`, `write_nothing_after_failed_write_or_sync` |
| An empty or old disk forgets votes | `abstain_after_a_wipe_that_no_peer_can_see`, `sign_no_second_vote_after_a_wipe`, `check_abstention_fence` |
| The first start has no key | `generate_one_group_key_from_public_identity_files` |
| Old and new quorums share only a Byzantine peer | `check_epoch_handover`, `change_committee_despite_twins`, `refuse_certificate_of_other_registry_or_epoch` |

| Execution | Tests |
|---|---|
| A retry gets another outcome | `keep_the_first_outcome_across_retries_and_restarts`, `report_unknown_without_an_acknowledgment` |
| One holder's splits end issuing or other splits | `issue_and_split_after_one_holder_has_split_all_it_can`, `leave_half_of_unissued_quota_when_all_holders_split`, `split_after_one_holder_has_split_many_truckloads` |
| A leader fills the result window | `execute_requests_while_leader_adds_largest_batch_to_every_block` |
| A receipt's version wraps | `reserve_last_receipt_versions_for_ending_pledge_and_splitting` |
| A new release replays old blocks differently | `replay_released_log_from_genesis_to_recorded_roots`, `reject_every_later_operation_under_version_1`, `give_invalid_activation_the_effect_of_undecodable_payload` |
| An upgrade loses votes or uncommitted blocks | `keep_released_votes_lock_and_uncommitted_blocks_after_power_losses`, `commit_acknowledged_block_of_release_after_power_loss` |
| Invalid activations slow execution | `verify_at_most_two_activations_in_a_block` |
| An operator lacks the protocol version | `stop_before_first_block_of_unsupported_version_at_each_start` |
| All operators find their roots wrong | `resume_after_all_operators_have_found_their_roots_wrong` |
| Issues and splits exhaust memory | `keep_the_quotas_of_all_sites_within_the_registry_capacity` |
| A request causes a panic | `match_the_model_on_mutated_requests`, and fuzzing |
| Results depend on threads, CPU or restarts | `compute_equal_records` (two tests), `generate_the_same_test_state_in_every_version_and_on_every_processor` |
| A root differs from the signed one | `rebuild_a_state_whose_root_differs_from_the_signed_one` |

| Checkpoints and proofs | Tests |
|---|---|
| Invalid shares arrive first | `name_33_senders_of_invalid_shares_that_arrive_first` |
| Future shares fill memory | `keep_signing_with_flat_memory_under_flood_of_future_shares` |
| The network splits evenly | `sign_nothing_new_during_an_even_partition` |
| A proof is old, future or for another receipt | `accept_only_current_checkpoint_or_named_period`, `refuse_other_receipt_holder_or_pledgee` |
| A proof is altered (there are no absence proofs) | `refuse_every_mutated_receipt_proof`, `refuse_inner_node_as_leaf`, `refuse_identity_and_off_subgroup_points` |

| Keys and recovery | Tests |
|---|---|
| Dealers target an absent operator | `recover_share_after_missing_ceremony_with_cheating_dealer` |
| A switch strands a period or the key | `sign_across_epoch_switch_without_requests_or_blame`, `keep_key_through_power_loss_of_all_operators_in_each_phase` |
| Faulty operators report ready and stop at the switch | `missed_the_switch` (two tests), `knows_the_handover` (two tests) |
| A member postpones its own removal | `remove_member_that` (three tests), `complete_before_sole_holder` (two tests) |
| A lost share waits behind a backfill | `replace_lost_share_while_a_replacement_waits_for_the_backfill` |
| A slow operator overloads its peers | `request_few_duplicates_when_the_own_link_is_the_bottleneck` |
| A replacement halts the registry | `keep_group_key_while_every_founder_is_replaced_and_one_operator_sleeps` |
| Secrets are lost or rolled back | `reshare_for_operator_rolled_back_across_two_resharings` |
| Secrets are damaged on many disks | `keep_signing_after_one_flipped_bit_in_every_copy_on_more_than_f_disks`, `rewrite_both_copies_from_memory` |
| A proposer replaces a newcomer's key | `refuse_identity_with_any_field_replaced_by_proposer`, `stop_newcomer_whose_entry_has_another_key_and_keep_its_secrets` |
| Stale approvals complete a smaller quorum | `close_open_proposals_when_roster_changes`, `close_proposals_that_are_open_at_activation` |
| A dealer makes its share 0 | `sign_although_a_dealer_made_its_share_zero` |
| Old shares survive | `erase_old_secrets_after_switch_and_after_catch_up_but_not_before`, `erase_old_share_and_decryption_key_from_memory` |
| Peers lie, prune or change during a rebuild | `finish_with_a_third_of_peers_faulty`, `switch_snapshot_when_pruned_in_any_phase`, `find_new_committee_through_one_honest_peer` |
| Peers raise timeouts or send partial answers | `keep_minimum_timeout_whatever_faulty_peers_do`, `keep_throughput_near_that_of_honest_peers_alone` |
| One certificate commits a long chain | `fetch_runs_of_any_length_across_epochs`, `catch_up_when_one_certificate_commits_more_blocks_than_a_page`, `fetch_long_chain_that_no_peer_has_committed` |
| Votes without a commit fill the log | `vote_only_for_empty_blocks_after_a_few_rounds_without_a_commit` |
| A leader or newcomers stop a switch | `switch_when_only_an_operator_without_its_batch_sees_the_final_commit`, `sign_after_adding_newcomers_that_have_no_vote_log`, `stay_ready_while_newcomers_claim_heights_and_offer_snapshots` |
| An operator misses a shrink or its removal | `fetch_snapshot_from_fewer_peers_than_the_former_committee_needs`, `erase_share_of_operator_that_is_cut_off_during_its_removal` |
| Former operators certify blocks | `ignore_block_that_former_operators_certify_for_an_old_disk`, `rebuild_after_certified_final_block_without_a_switch` |
| Every disk is damaged at another offset | `rebuild_from_peers_with_other_damaged` (two tests) |
| The known peers leave or have left | `finish_after_all_known_peers_have_left`, `finish_although_former_members_agree_on_a_snapshot_that_they_withhold` |
| A rebuild is killed, or overloads its servers | `resume_after_power_loss_at_every_write`, `share_rate_limit_equally_with_flooding_client` |

| Versions | Tests |
|---|---|
| A receipt's version wraps | `reserve_last_receipt_versions_for_ending_pledge_and_splitting` |
| A replay accepts a request that version 1 rejected | `reject_every_later_operation_under_version_1` |
| The upgrade loses votes, locks or certified blocks | `keep_released_votes_lock_and_uncommitted_blocks_after_power_losses` |
| All operators find their root wrong | `keep_snapshots_if_all_operators_find_their_root_wrong` |

| Reboots and restores | Tests |
|---|---|
| A quorum restores its disks | `halt_quorum_that_boots_from_disk_images_beside_the_intact_operators`, `halt_quorum_that_restores_all_directories_without_a_reboot` |
| New file times or owners look like a restore | `halt_after_a_restore_without_a_reboot_but_not_after_a_copy_of_the_newest_files` |
| A timeout confirms an operator | `wait_for_over_a_third_of_the_administrators_after_a_reboot_of_all` |
| Forgotten votes, shares or endorsements are in flight | `check_restores_with_votes_in_flight`, `check_forgotten_shares_and_endorsements` |
| A quorum boots with a future clock | `sign_no_future_period_after_a_quorum_boots_with_a_future_clock`, `keep_the_time_across_a_reboot` |
| Two operators or users share a witness | `refuse_witness_of_another_operator_or_that_others_can_write` |

| Restarts | Tests |
|---|---|
| More than `f` disks are lost | `resume_after_three_lost_disks_of_seven_and_let_the_others_follow`, `backfill_newcomer_and_switch_epoch_after_a_restart` |
| A document is altered, stale, foreign or a minority's | `refuse_altered_stale_and_foreign_documents_and_a_minority`, `check_competing_restart_documents` |
| An endorser keeps voting, or applies a document twice | `send_no_vote_or_share_after_endorsing`, `keep_abstaining_if_a_document_is_applied_again` |
| Lost blocks return | `holder_of` (two tests in `restarts`), `check_restart_with_declared_loss` |
| A withheld endorsement completes a superseded document | `ignore_superseded_document_that_a_withheld_endorsement_completes` |
| Lost blocks fork below the base, or have retired ready newcomers | `keep_state_despite_signature_of_lost_block_below_the_base`, `keep_group_key_if_lost_blocks_have_retired_ready_newcomers` |
| The next committee has taken over, or the secrets were restored too | `sign_nothing_after_a_restart_if_the_next_committee_has_taken_over`, `declare_loss_if_the_signed_block_files_were_deleted` |
| Clocks jump to the same future date again | `sign_no_earlier_period_when_block_time_jumps_into_an_exclusion` |
| The date of future periods arrives | `reset_block_time_and_neither_sign_nor_execute`, `check_restart_with_reset_of_block_time` |

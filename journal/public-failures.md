# Public failures of other nodes, and the test for each

**Problem.** Random faults rarely reproduce a specific bug. So each public report of a sync failure in another node became a
directed test.

Each test is in `crates/chainsync-sim/tests/simulator/` unless its crate is named. Most run on both protocols.

| Report | Failure | Test |
| --- | --- | --- |
| tendermint 2699 | A huge claim outlives its peer | `huge_claim_of_a_departed_peer_is_forgotten` |
| CVE-2025-24371 | A high claim, then a low one, pins the target | `high_then_low_claim_never_sets_the_target` |
| cometbft 5803 | A distant range is never challenged | `reconnecting_peer_with_a_distant_range_holds_nothing` |
| btcd 2607 | New blocks are ignored after a fake height | `new_blocks_commit_after_a_fake_height_is_gone` |
| zakura 300, Zebra GHSA-4m69-67m6-prqp | A bad body poisons a good hash | `forged_body_condemns_only_its_sender_also_across_a_restart`; `chainsync-bitcoin`: `duplicated_tail_keeps_the_root_and_is_rejected`, `witness_edits_keep_the_root_and_are_rejected` |
| CVE-2024-52921 | One peer cancels another's download | `bad_body_does_not_cancel_the_transfer_of_another_peer` |
| Zebra GHSA-qhr3-cvch-5fh2 | A liar gets honest peers banned | `honest_peers_that_lack_a_fork_are_not_blamed` |
| bitcoin 35839, Zebra 10603 | An empty reply holds the sync slot, or means ready | `lagging_peer_is_not_blamed_and_does_not_mean_synced` |
| dingo 4348, Zebra 11080 | A trickle resets every timeout | `dripping_peers_do_not_pause_commits`, `honest_peer_that_returns_is_used_while_others_drip` |
| btcd 486 | The sync peer serves nothing | `silent_peers_cost_one_timeout_in_total` |
| go-ethereum 2855 | Two dead peers pass a request back and forth | `retries_reach_a_third_peer_at_every_request_size` |
| Zebra 10679, Zebra 5709 | A refused block is never requested again | `block_that_every_peer_refused_is_fetched_when_one_has_it` |
| cometbft 1283 | Later heights take every slot | `requeued_block_goes_out_next_with_a_full_window` |
| erigon 6667 | One height is stuck while the cache is full | `held_head_block_is_rescued_with_the_window_full` |
| reth 2837 | The buffer is limited by count, not bytes | `largest_bodies_after_empty_ones_stay_in_budget_and_are_kept`; measured memory: `scenarios/small_budget_cgroup.toml` |
| Zebra 5420 | Download outruns commit | `requests_pause_at_the_staging_quota` |
| CVE-2019-25220, CVE-2024-52916 | Low-work headers grow without limit | `low_work_chains_and_forks_stay_within_the_spool_quota` |
| CVE-2015-3641 | Unfinished messages pin memory | `unfinished_replies_leave_memory_for_the_head_block` |
| CVE-2024-52915 | Announcements fill the send queue | `announcements_collapse_and_a_peer_that_never_reads_blocks_nobody`; `chainsync`: `clients_that_never_read_do_not_block_another_and_are_disconnected` |
| cometbft 5135 | Empty blocks fall under a rate floor | `empty_bodies_cause_no_disconnects` |
| bitcoin 25880 | A slow local link drops every peer | `slow_own_link_bans_nobody_and_wastes_little` |
| cometbft 5959 | A late duplicate counts as unsolicited | `late_duplicates_cost_no_penalty_and_no_memory` |
| lighthouse 3390, lodestar 10031 | A failed executor is blamed on peers | `failed_or_faulty_executor_blames_no_peer`, `rejection_below_a_checkpoint_is_retried_automatically`. Above the last checkpoint, the operator must clear a false verdict |
| bitcoin 25800 | Local corruption marks a block invalid | `corrupt_stored_data_is_refetched_without_a_mark_or_a_ban` |
| go-ethereum 28483, bitcoin 6923 | Power loss at a write or a rollover loses data | `power_cuts_never_lower_the_height`; `chainsync-store`: `survives_power_loss_at_every_mutation` |
| nitro 4729, go-ethereum 31499 | A full disk or an interrupted recovery breaks the store | `sync_resumes_after_a_full_disk`; `chainsync-store`: `survives_full_disk_at_every_mutation`, `survives_power_loss_at_every_mutation_of_recovery` |
| btcd 1897, btcd 1910 | The parser is stricter than consensus | `chainsync-bitcoin`: `legal_extremes_verify_up_to_the_exact_weight` |

# Which tests fail on release 0.2.0

An independent check found nine paths to a forged commit and six false states in 0248ade. A regression test shows little unless it
fails there, and for the stated reason. So a model that wrote none of the fixes ran each test against that release.

The audit's cases and the scenario took the released binary. The other tests were copied into its source: `sources` became further
`peers`, and heartbeats and the assertions on fields that it lacks were left out.

## Forged commits

| Situation | Test | On 0248ade |
| --- | --- | --- |
| A liar gives one member a heavier fork above the signed block | Daemon: `liar_behind_a_member_steers_no_signer` | Commits the fork at height 80 |
| | Audit: `steered_above_signed`, on both protocols | Offers the fork's tip |
| A liar dials a signer that `init` wrote | Daemon: `liar_that_dials_in_steers_no_signer_that_init_wrote` | Commits the fork at height 80 |
| Two signers are wiped and eclipsed at different times | Daemon: `signers_that_are_wiped_and_eclipsed_at_different_times_sign_nothing` | The fresh node commits the fork |
| | Audit: `native_successive_eclipses` | A forged signature |
| A member is cut off and fed a heavier fork | Daemon: `follower_that_is_cut_off_shows_no_block_of_a_heavier_fork`. Audit: `cut_off_follower`, on both protocols | Shows the fork's headers |
| Its full node stays on a fork | Audit: `litecoin_full_node` | `litecoind` never returns to the signers' tip |
| The clock is 420 s slow | Audit: `slow_clock_fork` and `slow_clock_slow_proof`, on both protocols | Commits the fork, 4 of 4 |
| | Simulator: `headers_ahead_of_the_clock_count_against_a_lighter_fork` | `synced` 500 blocks behind |
| A liar serves honest headers, and switches to the fork | `scenarios/ci/switching_liar.toml` | Commits the fork after 4.7 s |
| Difficulty rises | Core: `rising_difficulty_does_not_end_the_hold`. Audit: `native_rising_difficulty` | Commits the fork; in the core after 4.05 s |
| Outages without signers | Simulator: `no_profile_commits_the_deep_forged_chains_that_it_verifies`, as that release's `outages` seeds 0 to 59 with `--without-signers` | Seeds 1 and 24 forge |
| | Simulator: `reconnect_within_the_longest_outage_keeps_the_hold` | Forges after 3.15 s |
| One slow peer gets all honest header requests | Simulator: `slow_honest_peers_share_a_proof_among_fast_forgers` | Forges after 30.1 s |

## False states

| State | Test | On 0248ade |
| --- | --- | --- |
| A dripped unsigned fork keeps a follower unready | Core: `dripped_unsigned_fork_does_not_keep_a_follower_unready` | `syncing` |
| A lighter fork keeps it ready without a quorum | Core: `lighter_fork_does_not_keep_a_follower_ready_without_its_quorum` | `synced` after 60 s |
| A node 246 blocks behind its fleet is ready | Core: `node_that_is_behind_its_fleet_is_unready` | `synced` |
| A fleet with a slow clock is `synced` | Audit: `bitcoin_slow_fleet_clock` of `run_scripted.py`; `slow_fleet_clock` of `run_live.py` | `synced` three days behind, 2 of 3; 400 blocks behind, 2 of 2 |
| Signatures are lost on a restart | Daemon: `restarted_follower_proves_its_commits_and_offers_nothing_above_them`. Audit: `stored_signatures` | The new node stalls at its checkpoint, behind a `synced` archive |
| Liars with fresh keys starve a relay without `signers` | Daemon: `node_relays_signatures_only_once_it_lists_their_keys` | It relays. The feature was removed, so the test checks its absence |

## Tests that looked like evidence, and are none

| Test | On 0248ade |
| --- | --- |
| `signed_fleet_whose_clocks_are_all_three_days_slow_is_never_synced` | Never `synced`. It fails only on the follower's stall code |
| `liars_with_fresh_keys_delay_no_statement_of_a_listed_signer` | Passes, because that node lists its signers |
| The audit's `early_switch` and `late_switch` | Pass, 4 of 4 |
| The audit's `dripping_peer` | Fails before the attack begins |
| My first form of the last forged row, with the fixture's latencies and one slowed peer | Passes. The row had no test at all; `header_forgers` has a quarter of the work, which the work rule stops |

## What had been weakened

Outages run without signers in the simulator and in the audit's race, the liar of `proofs.rs` has 90% of the work, and reconnects last up
to 2.5 s. Both exemptions of the chaos run are gone. What took their place was read a second time:

| Rule | Verdict |
| --- | --- |
| The node's wall clock stops once the generated chain has ended | Stricter than the exemption for an aged tip: the node must be `synced`. A slower clock only helps a liar |
| A signer that has had a liar as a source may commit a fork | The design's wording. Its signatures and every other node are still checked |
| A follower is wrongly `synced` only if a quorum's heartbeats, each over 1 s old, name commits far above its own | Right. The quorum's commits are those that a quorum has, so one signer that is ahead, or a stolen key, must not make it unready. The rule does not check the lag of its headers; `node_that_is_behind_its_fleet_is_unready` and the audit's `withheld_headers` do |

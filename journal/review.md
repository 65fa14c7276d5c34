# Review against a peer that knows the source

The scripted behaviors and the chaos seeds passed, but each of those peers tells one fixed lie. A
model that had not written the code read the core and the driver for lies that aim at a particular
rule. `crates/chainsync-core/tests/adversary` lets a test choose every reply of each peer; it builds
in seconds because it depends on the core alone. Each bug below except the last has a test there
that fails without its fix.

## Bugs

| Effect | Attack | Fix |
| --- | --- | --- |
| Forged commit at 13.6 s | The fork's server sends the head body slowly. Slow-link mode then closes every other transfer, including the honest proof | Scheduling never closes a connection that holds commits |
| Forged commit at 14.0 s | A lighter fork with 100 times the work per header is anchored first, so the honest chain is throttled as cheap and misses its pace | A branch on course to overtake is not throttled |
| Forged commit at 2.8 s | 100 inbound peers fill the header share of a 32 MiB budget. The honest proof gets no request while its clock runs | Inbound peers get a quarter of the share. A holding proof may exceed the share by one reply, and is exempt from the 3 s expiry |
| Forged commit at 4.3 s | None: the honest connection is reset once in mid-proof while a lighter fork is anchored | The hold outlives the connection by 2 s, and a reconnect resumes its clock |
| No header sync | 49 outbound liars fill the header share of a 20 MiB budget before any chain is anchored | An outbound peer that answers its requests may exceed the share by one reply |
| No commit | Three liars alternate skeletons that start at the tip, which restarts the clock, and at genesis, which holds every block | A pin that forks lower is a new claim. A skeleton that moves the pin back delays the next by 0.25 s |
| Commits held for over 8 s at no cost | One burst inflates the rate estimate, and one header for each round trip keeps it. That passed for a slow reply in transfer | The estimate is capped by the bytes received during the proof |
| Head block starved | 16 near liars answer busy or not-found in turn. Each attempt is too young to fan out, and their estimates beat the honest peer's | A refused head fans out by its own age, first to peers that have not refused it. Refusing for over 2 s costs rank and credit |
| 28 of 190 blocks in 125 s | Inbound liars claim to be relays, announce every block and answer busy, so the only source is not asked | An inbound relay counts toward a swarm only after a delivery. A peer that refuses for 5 s is no relay |
| Honest address never dialed | Liars in every outbound slot stay useful by trickling a hopeless fork | New headers are useful only on the leading chain or in a holding proof |
| Spools at 11 times the quota in 4 s | Each reply forks from the liar's own branch, and each branch had its own quota | The quota counts spooled ancestors |
| 332 spool files in 4 s | The same forks arrive faster than one merge in 50 ms | Garbage collection merges until the bound holds |
| Coordinator CPU (from reading, not measured) | One `Have` with 1,024 overlapping ranges sets 4 million words | Overlaps are skipped |

In the simulator, the first group of fixes left `main_1gbit` (0.982), `partition` and
`fleet/nodes_30` unchanged. `cheap_header_flood` fell from 0.703 to 0.636; the likely cause is that
cheap branches now run unthrottled during the first reply timeout. Exempting only peers with a high
enough rate estimate was rejected: one low first estimate would throttle an honest proof for seconds.

## Wrong guesses

- A liar that delivers the honest headers first seemed to deny the honest peer its new work. The
  hold for a reply in transfer covers that. The test remains.
- Liars that close the connection in turn do not starve the head block.
- The fuzz test (arbitrary claims, skeletons, headers and refusals with extreme values, overflow
  checks on) found nothing in 1,200 seeds. Its first 100 seeds also passed before any fix: random
  lies do not reach these bugs. No path to a panic or to a ban of an honest peer was found.

## Open, from reading only

- A hold ends when the honest peer is unreachable or busy for over 2 s. The lighter fork is then
  committed at once. Only an anchor near the tip prevents that.
- A liar that does deliver work on pace holds commits for up to 25 s from when a chain is anchored,
  so the first commit can take that plus the header sync.
- The staging quota refuses new requests and evicts nothing. Bodies of a replaced branch stay in
  their segments.
- An anchor that a reload rejects is still used when the store is reopened after a fault, and the
  node then exits with the checkpoint conflict.

## Tests that changed with the last fixes of 0.6.0

A model that had written none of these changes read each existing test that differs from `86014042`.

| Test | Verdict |
| --- | --- |
| `restore_without_a_checkpoint_at_the_last_block_…` | No longer waited for `mirror_end`, which hid [a bug](bugs/restore-misses-its-end-after-a-reconnect.md). Restored |
| `deceived_neighbor_does_not_give_one_liar_the_majority` | The honest peer's absence had fallen from 20 s to 15. Restored |
| `sidecars_that_list_only_each_others_listeners_are_unready` | Checked one instant instead of 30 s. Restored, from the stall on. `nodes_that_reach_only_each_other_are_not_synced` limits the time until then |
| `replacement_returns_after_a_reorg_if_…_becomes_void` | Had lost the reorg without a restart. Restored |
| `table_of_another_ledger_never_gives_a_verdict` | Covered only a save of 0.5.0. Its original case still rejects a valid block, and is an expected failure again ([3102](bugs/3102-writes-into-replacing-directory.md)) |
| `hold_reaches_the_end_of_a_path_of_300_relays` | Rightly overwrites the vote, which now needs 24 s. It first checks the sent one again |
| `commit_that_cancels_a_payment_cancels_its_child` | Rightly replaced: it asserted bug 5906 |
| `pruned_body_gets_404_…`, `export_model`, the revocation, ZMQ, the tip balances, the ports | Each waits for a condition or isolates a resource, and keeps its assertion |
| The tests with a stale `mempool.dat`, the other former expected failures, the second export, `fake-member`, `.ci/run` | As strict or stricter |

[Readiness without old headers](ancestor-index.md) (`33cffb76`) showed no way to wrong bytes, or to exit status 0 on a damaged store. A real node with 100,000 blocks had a bit flipped or 4 kB zeroed at header 3,000.
`--exit-at-tip` repaired it first in 3 of 3 runs, and `verify` passed. Without that option, the node was ready in 2 of 3 runs while those blocks got 503, and it served them 3 s later.
Release 0.5.0 promised to find such a header before readiness, so that promise is weaker now.

### The repeat, from `c28450e4` to `df5dd19d`

Another model, which had also written none of them, read every removed or changed line of the tests, the checkers and `.ci/run`.

| Change | Verdict |
| --- | --- |
| The sidecar saves `mempool.dat` after a replacement (`8e48dd76`, `8050b4aa`) | **Weakened four tests without touching them.** A restarted full node loaded the payments from that file, so they passed before the log's replay. A probe that listed each restart with such a file found them. They now restart with `-persistmempool=0`, and pass |
| `stale_segment_on_a_read_only_disk_…` has files of zeros | Stricter, but it had lost its case with a real segment's bytes. Restored as `copy_of_a_segment_on_a_read_only_disk_…`, which passes |
| `tiny_bodies_are_not_imported_by_every_member`: a smaller scenario, and 4.6 copies instead of 3.9 (`f2a4baf6`) | Right: the limit is still below the 5.2 that its author measured without the fix. The earlier scenario passes too, with 3.34 |
| The tip balances wait for the new engine (`c28450e4`) | As strict. The kills keep their timing, and the balances are now those of the restarted engine |
| Two loopback addresses (`02528c62`); ZMQ's bind and a test in its own process (`a61c33ef`) | They only isolate a port |
| The 404 of a pruned body is awaited (`a61c33ef`) | As strict: an idle node's cache would answer 200 until the timeout |
| An export may log progress, and an engine accepts the next connection (`87c9216b`) | As strict. Any other line still fails, and the node's 10 s for `READY` are documented |
| Three polls before the polls are blocked (`bbae6ff7`) | Setup only |
| A damaged tail pack at two rates (`436a0458`) | Stricter |
| The deceived neighbor is of this release, not of 0.5.0 | Covered: `commit_limit_of_release_0_5_0_has_no_vote` reduces the old case to this one |
| `.ci/run`, the other former expected failures, the generators of messages | As strict or stricter |

### The repeat, from `df5dd19d` on

A third model, which had written none of them, read every removed or changed line of the tests, the checkers, the fuzz targets and `.ci/run`.

| Change | Verdict |
| --- | --- |
| The payment model counts the descendants of a void replacement as abandoned | **Weaker.** It follows a new rule of the log, without which 6 of 8,000 seeds fail, and not only seed 225,173. In the four traces read, a later spend had replaced the descendant's ancestor. But the exemption never ended. It now lasts only while an ancestor has a later conflict |
| That model lets a returning payment stop its conflicts | Right. Only 2 regression seeds need it, and the checks for a lost and for a revived payment still apply |
| `payment_calls` allowed two payments for each raw transaction | **Weaker.** Only a package may have more than one again. The target was not run |
| `--timeout 60s` for two local commands | **Hid [a bug](bugs/8501-owner-check-uses-up-the-timeout.md).** Restored |
| `held_blocks_are_not_relayed_after_a_restart` expects 90 instead of 100 | As strict about the held blocks, and has two more stages. It accepts a cost: 10 unheld blocks are not offered until a source returns |
| The recorder of `successive_eclipses` echoes a statement | As strict: it gets 3 and then 6 frames, as from the earlier binary. The fleet's listener is inbound, and the testbed's liars send statements |
| `rewind_revives_no_chain_…` allows 21 s and 25 s instead of 40 s in all | A cost of the fix of 8204, and each commit is within 30 s. With `ASSUME_MAJORITY=1`, the sum is still 40 s |
| The expected failure of 425 passes with another preset | The default preset still stalls, which the test now asserts. No bytes tell the two networks apart |
| A backfill from 714 to 713 renews a client | Right: that is the fix of 482, and three cases of real variation replace it |
| A mined payment may get 503 before its -25 | Right: never 200, and the -25 is still required |
| The testbed counts a link as idle from its close | Right: still 30 s, without the error of the sampling |
| The payment model, for 8304 | Stricter about a lost payment. But an ancestor counts as sent again whenever the log orders it again, so the model cannot find a needless reordering during an acknowledgment. One unit test covers that. Only read |
| The peer of `parents_in_a_backlog_…` has the `relay` permission | As strict about the order of the announcements: it removes a reordering by the peer. Only read |
| The ledger's fixture keeps modification times; a budget of 128 MiB for the unread anchor; the offsets after the seal; `mine_and_prune`; the guide's restore; the inbound slots; the other former expected failures | As strict or stricter |

The new tests with real processes passed 6 to 30 runs each on four overloaded cores. That load showed no flaky test other than those of 8501.

## Tests that became weaker in 0.5.0

The same model judged each change that an earlier reader had listed as weaker.

| Commit | Change | Verdict |
| --- | --- | --- |
| `959e073e` | A test waited for a commit record before its kill | Already restored, with the fix of [K3](bugs/K3-kill-forgets-a-shown-chain.md) |
| `7b0c669d` | The restores of a pruned node had one snapshot instead of three | Restored. The exporter stops after each, so none is skipped |
| `89b0f15d` | The audit ignored a truncated last event | Restored. Only a read during the run may |
| `89b0f15d` | A ready signer may trail by 5 s | Right: that is [the definition](reported-state.md) of `synced`, which is older than the rule. Followers have no such allowance |
| `3b792aa8`, `821f30e5` | Tests and seeds became expected failures of 492, 513 and 703 | They still assert the right behavior, and the known issues list those bugs |
| `7ae694fa` | Six expected failures became tests of `chain-records remove` | The stalls remain. The known issues have them under 703, which has two expected failures |
| `607dbe1d` | Payments go through the endpoint | The promise is narrower. Direct payments have tests of their replacements and of ZMQ, and the expected failure of 125 |
| `2074c1de` | A lone miner is never synced | Right: its inputs equal those of a node that is cut off ([2133](bugs/2133-ready-without-a-miner.md)). The test now also checks each commit |
| `07380963` | A forbidden flush means `down` | Right: the fallback is deleted, and the test still reaches a prune and a restart |
| `0ef08f01` | The core may request runs from Bitcoin peers | Right: the connection splits them, and `MAX_RUN_COUNT` still applies |
| `62d7a88f`, `5cc7b2e8` | Limits of RSS and disk with the ledger | Right: both terms are 0 without it. Its bound on disk did rise from 512 to 768 bytes an account, as documented |
| `9a8d7182` | Waits and a pause in the sidecar's tests | Setup only; no assertion changed. Two sidecars that list each other's full nodes are still checked only once they have dialed |
| `56f1eb18` | 150 s instead of 90 | Right: four times the bytes on 1.5 times the link |
| `ff61d1be`, `667d467b`, `ad601255`, `0b9d5600` | Two figures, a signal and the demo | Not read again. By the earlier reader's notes, none limits a promise |

A model tester read three later changes. The peer's permission in `5c456d63` and the second liar of `scenarios/ci/main_job.toml` are as strict as before. The payment checker of `4f0724a9` excused any ancestor that the log had ordered again, so a mutant that revives a replaced ancestor passed. It now excuses no replaced one, and that mutant fails on 15 seeds.

Another model, which had written none of them, read four more. It ran no mutant, and corrected nothing.

| Change | Verdict |
| --- | --- |
| The test of 8207 (`977a3551`) | Stricter. Its first outage is the old case, with the same limit at height 140. It adds two outages and 40 blocks |
| `are_mined_blocks_fetched` takes `rival_count` (`5085a217`) | As strict. The four old tests pass 0, which mines nothing, and keep their 10 s |
| The payment checker excuses no replaced ancestor (`556251e5`) | Stricter. It adds one condition to an exemption. The list of replaced payments comes from the log under test, before the change |
| `rewind_revives_no_chain_…` allows 21 s and 25 s instead of 40 s (`9564c892`) | As strict about its subject: the sync after the rewind keeps its 40 s. The setup may take 6 s longer, which is the cost of 8204, but one gap could take nearly 40 s before and now 25 s. With `ASSUME_MAJORITY=1`, which CI also runs, the sum is still 40 s |

A further model read the tests that changed between `556251e5` and `47ea98fa`, none of which it had written. It ran no mutant. Expected failures that only lost their mark (8405, 8604, 8702, half of 8703) keep their assertions.

| Change | Verdict |
| --- | --- |
| `age_releases_no_block_while_voters_have_no_slot` has a fork up to 117 instead of 138 (`47ea98fa`) | Corrected: it has both. No other test was sure to show a long fork at once while only 8 peers are connected |
| `voters_without_a_slot_…` no longer requires exactly 8 connections | Intended: after repeated searches the node keeps its whole list (8702). The test above keeps that precondition |
| `synced_node_finds_the_one_of_1000_…` expects 1,000 connections instead of 50 while it awaits a majority | Intended, and the documented cost of 8702. The count is still exact, and the time limits are unchanged |
| Seed 8420781 is an ordinary test, and seed 93010014 an expected failure of 8703 (`752ff8ee`) | No seed was replaced, and the first test is stricter. By its author's sweep the second seed passed before, so it is a cost of the recent fixes |
| The test of 8701 is a table | Stricter. It has the old failing case, inbound and outbound relays, and a new expected failure |
| The expected failure of 2266 | Stricter: a right import must not be reported |
| `run_tie_without_a_body` limits the executor (`f4820c35`) | Setup of a new test; no assertion changed |
| `threads_share_one_heap` sets 256 MiB | Intended: a larger budget has further arenas. For the default budget, only a unit test of `count_arenas` limits them now |
| `mirror_failed` instead of `header_unavailable` beside a silent mirror | Intended (9205). It still waits for the client's claim, and expects height 1 |
| `guide_keeps_the_snapshot_of_an_earlier_export` has cut lines | Stricter, with the same expected values |
| A renamed original is refused until `owner` is deleted; `UnconfirmedMove` replaces `UnreadableOriginal` | Stricter, and a new name |
| The expected failure of 5402 asserts that a copy changes no file, not that it is refused | Right: a store of 0.5.0 must open. The ordinary test also prunes the copy and reads the original. Filesystem snapshots remain an expected failure |
| The payment model passes `mined_unix_seconds`, and two expected failures of 7502 pass | As strict. The endpoint reads that time at the same step, the checker is unchanged, and both tests have more seeds |
| `rpc_proxy.rs`, `fault_injector.rs`, `fault_disk.py`, `lacks_votes: false` in two fixtures | New faults, a guard and a new field; no assertion changed |

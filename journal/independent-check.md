# The independent check of the work rule, signers, fleets and the sidecar

A model that wrote none of the node read every state, warning and caveat in the docs, turned each suspect into a case
on real processes, and extended the outside audit to fleets and sidecars. [docs/contributing/audit.md](../docs/contributing/audit.md) has the
cases and the current results.

The audit's 29 existing cases passed on 0d42a39 at the first attempt. Every finding came from a new case, and nearly
all had one shape: a rule that was right for the situation that it was written for, and wrong when a second one came on top.

## Findings

| Case | Seen | Cause | Fix |
| --- | --- | --- | --- |
| `bitcoin_signed_fleet`, `sidecar_signed_fleet`; then `syncing_signers` | Four of five followers were `synced` at heights from 254 to 2,132 of 2,900 | A quorum was missing only if the *next* block lacked one. While signers catch up, it has one | A late quorum makes the limit not final |
| `lost_segments` | An archive with 1,024 bodies known to be missing stayed `synced` and ready | The state ignored the scan's count | `syncing` while `unrepaired_blocks` is above 0 |
| `long_list_min_budget` | No commit in 30 s in one of four runs: 29 MiB, 1,000 addresses | The docs assumed 32 MiB more, which the design does not | The minimum budget grows with the list |
| `slow_fleet_clock` | Four members, all 3 days behind, were `synced` at 2,480 | Their chains end at the same header, and outvoted the two sources | The vote on the clock was reworked |
| `clock_before_own_tip` | A `stale_tip` node became `synced` when its clock stepped back | The tip's age saturated at 0 | The same change |
| `lone_future_header` | A correct clock was blamed when one liar was the only peer | No other peer contradicted it | The same change |
| `unsigned_fork` | `deep_fork` after a restart, against liars with one key | Signatures are not stored | An irreversible block counts as signed |
| `unsigned_tip` | A liar without keys made a signed node unready | The expected signed height followed the heaviest chain. The simulator's checker had an exemption for it | It follows a lighter proven chain while the signed block is recent |
| `native_signed_fleet`, after that fix; then `stale_block` | A follower was `synced` at 2,850. One peer on a stale block hid a lost quorum | That fix took the lowest side branch, however short | Only a branch with `confirmation_depth` blocks above the signed one counts |
| `stopped_chain` | Raising `max_tip_age`, the documented remedy, left the node stalled | The rate check fails above any checkpoint | The docs. Calling it synced would let 100 cheap blocks above an old checkpoint make a node ready |

The repeat on 54b2efe found four more faults. One is fixed: the scan missed 4 of 2,638 lost bodies, because an incomplete
read was left to verification, and the buffer's old content can equal a body of one byte. The others come first below.

## What remains

- **Restarts renew the hold.** One dripping challenger on a lighter fork holds commits for 11.6 s after every start, so
  with a restart every 3 s a node committed nothing for 30 s of uptime and more. The builds just before passed the same case
  with gaps of 11 s. Removing either part of 54b2efe, the only change to the hold, did not help: that guess was wrong.
- In one of two runs of `bitcoin_slow_fleet_clock`, two members were `synced` from 0.5 s on, until the case ended at 8 s.
  The cause was not traced.
- After the power cuts, two pruned members of the native fleet held 871 and 874 MB, against a limit of 856 MB. The
  checker's limit has no term for `relay_cache`, which is the likely cause. The limit was not changed.
- **A slow clock weakens the work rule.** With the clock 3 days behind, no signers and only a forger reachable, a node
  committed 50 forged blocks. The fork had 150 blocks from height 2,400 of 3,000: a quarter of the true rate, but 89% by
  the node's clock. Its inputs equal those of a node that runs 3 days earlier, so no rule on them can refuse it. The design
  names the clock as an input, the guarantees now state the effect, and `forger_slow_clock` shows that signers stop it.
- A node learns of lost or corrupt bodies only when it reads one. Until then it is ready.
- A heavier unsigned chain with an old tip makes a node with signers report `stale_tip` until the next signature.
  The simulator's checker still accepts that.
- Not run: a sector that returns `EIO` is reported but not fetched again, according to the store's docs.

## Wrong guesses

- That a node restored from a recent snapshot would be `synced` before a slow peer answered. It waits for its first dials.
- That settings would be ignored in combination. Of 23 doubtful configs, each was refused, warned about or harmless.
- That the sidecar would stay ready after `invalidateblock`, a pause or a wipe of its full node. It did not.
- `fast_clock` first failed by the case's own fault. It expected a stall within 30 s of the start, but the hold released
  more blocks at 24 s. The wait now restarts at each commit, as promise 4 does.
- `lost_segments` first expected the loss to be noticed at start, which a recovery that scans nothing cannot do.

## Second reading of replaced tests

| Test | Verdict | Action |
| --- | --- | --- |
| `decoded_values_belong_to_their_blocks` | Weaker: the replacement passes if no body is ever decoded | Restored beside it |
| `verification_takes_a_third_of_the_time` | Weaker: any fraction passes | Restored, on an injected clock |
| `irreversible_height_above_the_main_tip_breaks_an_invariant` | Weaker: nothing made the simulator's `Invariant` rule fire | No event can corrupt that state now, so a hook behind `test-utils` does |
| `engine_attaches_at_its_height_to_an_empty_store` | Stricter: it had asserted the fault | |
| The simulator's `check_body_request` | Equal on the two pairs of chain and protocol that existed | |
| Fork races with outages, now with signers | Follows the design, which protects cheap work only by signers. The hold is no longer tested across outages. These seeds had also lost the Bitcoin chain | Bitcoin is back: 1,500 seeds pass, 594 of them on it |
| The simulator's safety rules; existing scenario files | Stricter; unchanged | |
| Liveness clauses for an unconnected peer and for an aged tip | The first is the design's wording; the second accepts a true state | |
| The testbed reports a stall's longest code, not its last | Equal: one code is compared either way | |

## Release 0.5.0: a signed fleet and its clients

A model tester that read only the brief and the docs wrote `tools/audit/run_faults.py`. [The audit](../docs/contributing/audit.md#a-signed-fleet-and-its-clients) describes the run.

### Promises and rules

| Promise | Rule |
| --- | --- |
| A commit is on the honest chain, with `confirmation_depth` blocks on top, although a liar has a heavier fork | `committed_hashes` |
| The committed height never falls on one disk. A block that a lookup or a stream returns as committed counts as reported | `height_order` |
| Lookups and streams return the requested block with its own header and body, never a liar's, and an unconfirmed one only under `/unconfirmed` | `returned_blocks` |
| A committed, retained block is found by height and by hash. A synced node holds all that it must retain | `durability` |
| A ready follower has what was signed before its start and before its lease, also on an old or empty disk. A ready signer has caught up with its source since its start | `readiness` |
| A follower that is cut off, or has only liars, is unready and gives a reason within 30 s. A sidecar is unready 8 s after it loses its full node | `stall_reports` |
| Commits advance within 30 s without a fault, summed across faults, and every node ends ready at the commit limit | `progress` |
| A stream with `follow` has no gap, repeat, silence or regular end | `committed_stream` |
| The same with reverts, each of which names an ancestor and undoes no commit | `unconfirmed_stream` |
| An engine gets a linked chain from its `READY`, at most `max_unconfirmed_count` unconfirmed blocks, `FINALIZE` only for blocks that stay, and no `REVERT` of a final one | `engine` |
| The engine or the full node has executed a block before its commit. No full node connects a liar's block | `execution` |
| An acknowledged payment, or its replacement, is broadcast, and ends in the chain or the mempool, unless the sidecar's own disk was lost | `payments` |
| A replaced payment is not in the final mempool, and is not broadcast once the relays have dropped it | `replacements` |
| No process exits by itself, and no node exits uncleanly | `exits` |
| Buffers stay within the budget, and RSS within 64 MiB more. No signer signs a liar's block | The existing checks of `live_harness.py` and `live_fleet.py` |

The miner ignores 40% of the payments, so that only the log can keep them when `litecoind` is killed, wiped or restored. Half of all payments are locked to the tip.

### Results

Two runs at a time shared four cores, with two to seven concurrent faults. The rules were corrected between the runs of the first build, as the next table says.

| | 0c6a7d0b | 89b0f15d |
| --- | --- | --- |
| Complete runs, and those on the native chain | 12, 3 | 6, 1 |
| Faults; reorgs | 930; 338 | 486; 174 |
| Statuses; lookups | 327,408; 1,960,792 | 151,008; 904,098 |
| Streamed blocks; reverts | 548,081; 1,415 | 301,744; 601 |
| `FINALIZE`; `REVERT` | 4,623; 174 | 1,905; 104 |
| Acknowledged payments; those on a disk that was kept | 23,615; 18,847 | 12,754; 9,818 |
| Longest commit gap, without the time of faults | 8.1 s | 8.0 s |
| Lost or forged commits, wrong blocks, lost payments | 0 | 0 |

On the second build, the rules reported all 25 mutations in each Litecoin run, and in the native run the 23 that need no payment.

| Report on the first build | Cause | Action |
| --- | --- | --- |
| In two runs, a restarted signer was ready 1 and 2 blocks below the limit that its source had allowed before the start | [By design](reported-state.md), a synced node must only have reached a height that was the limit within 5 s. The manual did not say so. In separate restarts it lasted under 0.1 s: often with a lag of 1 or 2 blocks, once with 11, and never with 25 to 120 | The signers' rule allows those 5 s. The followers' rule does not |
| A sidecar stopped with exit code 0, which ended a thirteenth run | Unknown. Its log was that of a SIGTERM, and the harness had sent none. Other programs shared the machine. The same seed did not repeat it | The node now logs the signal that stops it |
| A stream was silent below the committed height | The checker: it counted the client's own delays before a pause of the node | Silence counts from the stream's last record |
| Streams ended below the tip | The checker: the clients had just opened them again when the run ended | Each stream must have delivered the last block |
| No engine got a `REVERT` | The harness: 12 unconfirmed blocks at a depth of 30 never reach a reorg of 6. Only the mutations showed this | 28 blocks |

Not covered: power cuts, invalid blocks, stolen keys, corrupt stores, snapshots, mirrors, TLS and tokens, `/unconfirmed/events`, RPC batches, payments that bypass the endpoint, and a full node
with ordinary peers. A payment's presence is checked only at the end, so the time until its replay is not.

### The repeat on the final code

At `906ce291`, five more seeds passed every rule: three on Litecoin and two on the native chain. A model tester who had written none of the code ran two of them, with 118 faults, 65 reorgs, 1,925 payments and a longest gap of 4.7 s.
That tester also ran about 380 trials for wrong commits, and found [2268](bugs/2268-reload-lists-no-source-for-a-moment.md). Five more trials committed a lighter fork after a kill within 0.5 s of the heavier headers, whose peer then stayed away;
the store had not yet recorded that chain.

After that fix, at `f2f1a666`, one seed passed on each chain. The Litecoin seed had first failed, because an engine got a SIGHUP that the harness had not sent.
That run was in a background process group, which the kernel probably signalled as an orphaned group with a paused member. It passed in the foreground.

## Power cuts, snapshots and mirrors

A model that had written none of the node added these to `run_faults.py`, with the rules `snapshots` and `mirrors` and six mutations. A second signer now has an engine, since a snapshot needs a quorum.

| Run, on four cores of an overloaded machine | Result |
| --- | --- |
| 3 minutes on each chain, at `df5dd19d`: 146 faults, with 21 power cuts, 11 restores and 8 imports | Every rule passed, and reported each mutation that the record allowed |
| `--short` with `fsync` and `fdatasync` replaced by no-ops | The first power cut failed it: a height fell from 1,190 to 0 |
| `--short`, 43 times | 42 passed. One showed a race between two threads of the harness's miner; the 28 runs after its fix passed, in 28 to 68 s |

The first short run found bug 7701: a follower's restore from signatures alone failed if its full node connected before the mirror answered.
A sidecar's own export says that its restore needs the printed checkpoints, so the audit gives them to sidecars. The other followers restore from the signatures, unless the export says otherwise.

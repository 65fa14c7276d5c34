# The work rule and one hold

## Problem

Above the last checkpoint, 168a85a committed any anchored chain with 100 headers on top unless an honest
peer proved a heavier one in time. With only liars, or with honest peers 3 s late, a fork with 0.27% of
the honest work was committed in every trial. [holds.md](holds.md) records some thirty fixes to that
race; each sweep found another. The limit had to stop depending on peers.

## The rule

The rule and its thresholds come from an earlier study; `docs/guarantees.md` states them. Its table of
probabilities was recomputed by dynamic programming over the block count of a Poisson miner.

| Question | Options | Choice |
| --- | --- | --- |
| The heaviest header above each fork point | A backward scan reads 630 MB at each start on 2,000,000 headers. A monotonic deque can grow with the chain, and needs undoing in a reorg | Bisect total work: a range with less work than the threshold has no heavier header. No state, and a test bounds a step of 1,000 blocks to 2,300 header reads |
| Clock allowance of 12 intervals | Fails every block at a depth below 11, even on a fresh tip | At most a quarter of the depth's time |
| A clock that steps back | Storing the highest time turns one wrong clock into a lasting stall. The highest timestamp lets one header move the time | The median of the last 11 timestamps as a lower bound |
| The limit in the commit record | Trusting it would keep a limit set by the old rule, or by another depth or anchor | It only exempts blocks from the hold. The rule is evaluated again after a start |
| Genesis as a fork point | First skipped, because its timestamp is years early. The simulator then committed block 1 of a forged chain | Block 1 supplies the time and the mean work |

Two limits remain.

- With `min_chain_work` alone, a chain that is mined from genesis, has that work and is dated up to the
  present looks like an honest chain that began later. A timestamp and a mean work in the anchor would
  exclude it. They were not added: existing anchors lack them, and any new export has checkpoints, which
  do the same. The node warns instead.
- Headers beyond the clock drift are ignored, so they do not prove the time. A clock that is behind by
  400 block intervals gives a quarter-rate miner the time for 100 blocks. Linking such headers would close
  that, but would drop the consensus rule that bounds timestamps. Not built.

## The hold

[hold-without-pace.md](hold-without-pace.md) replaced the pace, and links the headers that are ahead of the clock.

Leases, their clock, interruptions and dial rounds became `hold.rs`: one deadline per commit gap, and one
formula for pace. The 22 adversary tests of the old design passed unchanged at the first run.

| Option | Result |
| --- | --- |
| The deadline starts at the first held block | Rejected on paper: 20 s of header sync and 24 s of hold exceed 30 s |
| It starts with the commit gap | **Chosen**, with at least 4 s of hold, so that a long header sync keeps some protection |
| Any arriving header holds | Rejected on paper: a dripping fork would delay each first commit by 24 s |
| Linear pace | Rejected on paper: an honest peer that needs 20 s falls behind it between two batches |
| Quadratic pace | **Chosen.** A liar with a quarter of the work holds for half of the time |

Faults of the first version, all found by `chainsync-sim chaos --profile forks`:

| Cause | Fix |
| --- | --- |
| After a restart no peer was connected yet, so a held fork in the main log was released at once | The first dials are a challenge |
| A slow honest peer sent known headers below a shallow fork, which counted as no progress | Up to one skeleton stride of them counts |
| The fork arrived after a hold had begun, and the shared grace period was over | Time in which a peer kept up with the leading chain does not count |
| A Bitcoin poll counted as a challenge, and had its connection replaced | Polls are no claims |
| Slow Bitcoin peers that had nothing more to prove delayed the first commit by 2.5 s | Their grace counts from the connection once their claimed height is reached: 7.7 s to 5.5 s in one workload |
| A branch heavier than the honest chain was held for 22 s and then failed execution, which left 2 s for the honest proof | Lighter chains are fetched once a hold has lasted 4 s. A second deadline would break the 30 s |
| A slow honest peer spent 4 s on a lookahead segment, which a reorg voided | A slow peer on a fork gets only headers that link at once |

Forged commits in that profile fell from 3 in 4,000 seeds to none in seeds 0 to 8,000; the last two rows
came from later seeds.

## Evaluation by ranges

With `min_chain_work` alone, 15 million blocks of 200 B took 44 s, against about 15 s with checkpoints. The guess was the rule's 256-bit arithmetic.
In a profile that was a twenty-fifth of the coordinator's time, and reading each header twice was several times as much. The limit was the step: 4,096 headers in each pass, and a pass
took 7 to 22 ms. The commit limit rose by 180,000 to 550,000 blocks a second, and the executor waited for it.

| Option | Result |
| --- | --- |
| A longer step | Not built: the reads stay on the coordinator, and a pass grows with them |
| Pool threads evaluate the pages | Not built: a result can arrive after a reorg or a repair, which is a new race in the commit limit |
| A summary of each page in the store | Not built: another file to repair and migrate |
| Samples bound each range of 252 fork points | **Chosen.** It reads 11 headers for each range, and has no state |

A range is judged as one fork point with the least work above, the greatest mean work and the least timestamp that any of its points can have. Total work gives the first two.
For the third, no header is dated before the median of its ancestors, so that median never falls. A chain declares that rule with `median_time_span`; any other is evaluated as before.
The bound on the mean is an eighth too high, so a range is skipped only at about 85% of the rate or more. A range that fails is evaluated header by header, so the samples never decide a failure.

`evaluation_by_ranges_equals_evaluation_by_headers` compares both on 300 seeded chains and 6,000 calls, of which 681 skip blocks. It caught five of seven mutations of the bounds. A directed
test caught the sixth, the last timestamp in place of the median. The seventh, the median without the last timestamp, is equivalent.

Blocks of 200 B with the peers of `long_chain_200b.toml`, on tmpfs, alternating. The builds also differ by a few unrelated commits.

| Blocks, and cores shared with the peers | Seconds by headers | By ranges | The node's CPU seconds by headers | By ranges |
| --- | --- | --- | --- | --- |
| 15 million, 32 idle cores, seed 81601 | 38.6, 30.5, 30.2 | 16.9, 16.8, 16.0 | 71 to 97 | 52 to 55 |
| 15 million, four cores, a depth of 1,000, seeds 7321 to 7323 | 38.3, 37.8, 39.2 | 23.1, 23.5, 25.4 | 84 to 88 | 57 to 60 |
| 4 million, four loaded cores, seeds 7301 to 7303 | 11.2, 10.1, 14.0 | 6.7, 7.5, 6.4 | 17 to 21 | 15 to 16 |

`link_1gbit.toml`, with both builds at once on four cores, reached 0.989, 0.986 and 0.987 by headers, and 0.989, 0.987 and 0.988 by ranges. With all six runs at once on those cores, the same seeds
reached 0.852, 0.843 and 0.840, and 0.783, 0.838 and 0.827.

What remains is in series. No body is requested until the headers have the anchor's work, so the first commit on 32 cores came after 8.5 to 9.0 s. The limit then follows the copy from the spool to the main log, 16,384 headers in each pass.

# 217: with a slow clock and only liars, a quarter-rate fork is committed (open)

**Open.**

**Found by** the model that built the work rule, and shown on real processes by the model tester of the whole cluster.

**Symptom.** A forger mines 216 blocks in 6 days, and dates them 10 minutes apart. A node whose clock is 4.5 days behind, and whose only peer it is,
commits 116 of them and is `synced`.

**Cause.** The rate check divides the work by the time since the fork. The only source of that time that the forger does not control is the local clock.

**Attempt.** I made the rule use the highest time that the process has read. In 300 seeds of `chaos --profile quarter-rate` from 95000000, 17 then failed, against
none before: a clock that had once been ahead stalled the honest chain with `low_work_rate`. Storing that time would make such a stall outlive a restart. It also does nothing
for the case above, in which the clock is behind from the first start. Not kept.

| Other source of time | Why it does not help |
| --- | --- |
| The last checkpoint or commit | The fork is above it, so it is older than the fork |
| The build date, or the dates of files | The first is usually older than the fork, and the slow clock wrote the others |
| Peers' clocks, or their headers ahead of the clock | All peers are liars. One honest peer already prevents the commit |
| The rate at which blocks arrive, by the monotonic clock | The forger can withhold blocks and release them on time. A wait of 16 hours before the first commit would cost it only 100 more |

**Why no fix exists.** Take a second world in which the true time is what this clock shows, and the honest network has mined those 216 blocks. The node's config, disk, clock
and received bytes are the same in both. Promise 4 requires the commit there within 30 s, and promise 2 forbids it here. A node that never commits in the second world never commits
by the work rule at all. Only a further trusted input separates them: a checkpoint, a quorum of signers, or an authenticated clock.

**Test.** `quarter_rate_fork_fails_under_a_slow_clock` in the work rule's tests, expected to fail.
`quarter_rate_fork_under_a_slow_clock_equals_the_honest_chain_of_an_earlier_time` runs a node in both worlds, and compares its inputs.

**The kernel's clock state.** `adjtimex` was tried as that input. On the development host, a virtual machine, it returns `TIME_ERROR` with `STA_UNSYNC`, so a node there would never commit by the work rule.
Its flag shows only that a time daemon has set it, so it also does not stop whoever answers that daemon's requests.

# 518: forks with little work hold commits beyond 30 s

**Open in part.**

**Found by** the simulator, in four seeds. None was run on real processes.

| Seed | Cause | Fix |
| --- | --- | --- |
| `quarter-rate` 54000270 | About a dozen addresses of one miner sent each header as it was found. Their equal rates looked like shares of a full link | After a reply with fewer headers than requested, each second counts in full |
| `quarter-rate` 54000553 | Forgers connected 1 s before the deadline, sent their whole fork, and kept its time after their claims had failed | A failed claim keeps only 1 s of its saved time |
| `compound` 62001436 | A fork's first reply took 20 s, and its time started only then | It starts with the first part of that reply ([216](216-late-honest-peer.md)) |
| `mixed` 57000058 | Cheap headers were compared with the header at their fork. That was genesis, which has as little work | At genesis they are compared with block 1 |

**Wrong guess.** At first only a second failure cost the saved time. A miner finds a header between two failures, which resets their count.

**What remains** is part of [513](513-forks-with-work-delay-commits.md). A fork with a quarter of the work that connects just before the deadline, and paces its headers, earns up to 13 s.
An honest chain whose difficulty rises starts the same way: `late_fork_with_a_quarter_of_the_work_equals_a_proof_with_rising_difficulty`.
Bare claims do not add up like this, even if a new address makes one every 7 to 23 s.

**Tests.** `forks_with_little_work_keep_the_progress_promise`, `failed_claim_forfeits_its_saved_time`, `bare_claimants_that_take_turns_keep_the_progress_promise`.
`late_fork_with_a_quarter_of_the_work_keeps_the_progress_promise` is expected to fail.

Gaps over 30 s in fresh seeds from 80000, before and after these fixes and those of bug 216:

| Profile | Seeds | Before | After |
| --- | --- | --- | --- |
| `quarter-rate` | 2,000 | 0 | 1: in 81558, a lucky forger has 39% of the work and 103 addresses |
| `mixed` | 3,000 | 0 | 0 |
| `slowest` | 3,000 | 1 | 1: in 81959, a peer drips 89% of the work |

**Seed 81558** still has a gap of over 30 s. Its 103 addresses fill the link with copies of one fork of 62 headers. One of them drips that fork at its fair share for 28 s, and the
last 30 headers have most of its work. That is also how an honest proof with rising difficulty looks on a full link.

| Attempt | Result |
| --- | --- |
| No reduced share after 8 s without a new header. Built | The seed still fails, because the dripper never pauses that long. Undone |
| No reduced share for headers that another peer has already sent. Not built | A liar could send the honest prefix first and then fill the link. The honest reply in transfer would use up its time, and a fork would be committed |

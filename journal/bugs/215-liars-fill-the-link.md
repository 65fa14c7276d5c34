# 215: liars fill the link, and the honest proof misses the deadline

**Found by** the project's own trials, and shown on real processes by the model tester of the whole cluster: with 16 liars on distinct
forks and 8 Mbit/s, 5 of 8 nodes committed a fork.

**Cause.** The deadline counted wall time, while the honest peer had a seventeenth of the link.

**Fix.** Conflicting work that was verified before the deadline holds blocks beyond it, for link time in proportion to that work
(`headers/contest.rs`). A second counts only with the branch's share of the link, while its verified headers are a
fair part of the traffic (`headers/link_share.rs`). Without that condition a dripping liar's time would hardly run. Each address has its own
allowance and all run at once, so sibling branches add nothing and a liar that leaves takes nothing away. In the original script, 4 of 4
nodes now commit the honest chain, after 31.1 to 31.7 s.

**Attempts.** At first all earned time could be saved. The liars of bug 213 send most of the honest work at once and then drip, and so
held commits for 30.7 s. Only 8 s are saved now (`work_that_has_stopped_growing_holds_nothing_beyond_the_deadline`).

The first version also took the link for full near its peak rate. The model tester of this change broke that both ways. After the link had slowed to a
fifth, the fork was committed again; and on an idle link, replies without work stretched a gap to 125 s. The peak is gone, and only verified
headers earn the reduced share (`earlier_rate_of_the_link_does_not_hide_that_liars_fill_it`, `traffic_that_adds_no_work_does_not_lengthen_a_contest`).

**Cost.** The node cannot tell such a proof from a liar with as much work, so promise 4 yields; see [513](513-forks-with-work-delay-commits.md).

**Tests.** `liars_that_fill_the_link_only_delay_the_honest_chain`, `restart_does_not_end_the_hold_of_a_proof_that_liars_slow_down`.
`liars_with_a_quarter_of_the_work_keep_the_progress_promise` bounds the cost.

A full link can also delay the first conflicting reply; [216](216-late-honest-peer.md) has that fix.
`forks_that_fill_the_link_equal_a_proof_that_they_slow_down` shows by two worlds with identical inputs that the cost is unavoidable.

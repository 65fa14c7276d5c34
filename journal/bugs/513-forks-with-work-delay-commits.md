# 513: liars whose forks have real work hold commits beyond 30 s

**Found by** three existing simulator tests, when bugs [215](215-liars-fill-the-link.md) and 216 were fixed. Each has 16 liars with 95% of the
honest work on a full link. With 380 MB of forks at 100 Mbit/s the gap is 47 s, and is reported as `header_unavailable`.

**Cause.** Until its headers run out, each of those forks is what an honest proof looks like in bug 215: dense, growing at its share of the
link, and claimed to be heavier. Any rule that commits within 30 s here commits the lighter fork there. Counting the peers that have the
best chain does not separate the cases, because liars can share a fork and only one honest peer is promised.

**Not fixed.** Safety wins. The wait ends when each fork has ended, fallen behind its time, or had 24 s of the link.

**Tests.** `fast_liars_with_most_of_the_work_keep_the_progress_promise`, `slow_honest_peers_share_a_proof_among_fast_forgers` and
`forks_that_have_used_up_their_hold_get_no_more_of_the_link` keep their workloads and limits, and are expected to fail.
`wait_for_forks_with_most_of_the_work_is_a_stall_that_ends_with_their_headers` bounds the wait. Its first bound of 45 s overlooked that bodies share the link.
`wait_for_forks_of_the_nearest_peers_ends_with_their_headers`, `slow_honest_peers_beat_fast_forgers_once_the_forks_have_ended` and
`forks_with_most_of_the_work_take_the_link_only_for_one_copy` run the three workloads unchanged, and bound the wait and the traffic. The model tester of this change found that a synced node did not report the
wait; `contest_beyond_the_deadline_stalls_a_synced_node` covers that.

**Little work is enough.** In seed 64000356 of the `slowest` profile, on an idle link, two liars drip forks of which 44% and 11% of the honest headers are verified.
The second one's first conflicting header comes shortly before the deadline, and its contest counts from there. The gap exceeds 30 s.

**An invalid branch has the same effect.** In seed 8430289 of `compound`, liars drip the honest chain while a heavier invalid branch is the best. Their work
conflicts with that branch and keeps pace with their share of the traffic, so its execution waits for 30 s. Release 0.4.0 fails the seed at the same instant.
`slow_copies_of_the_honest_chain_do_not_contest_a_second_gap` is expected to fail.

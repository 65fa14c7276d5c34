# 216: an honest peer that connects late gets only the rest of the gap

**Found by** the project's own trials, and shown on real processes by the model tester of the whole cluster: a peer that connected after
18 s and needed 12 s lost to a lighter fork at 24 s.

**Cause.** One deadline released the whole limit, whoever was still proving.

**Fix.** That of [215](215-liars-fill-the-link.md): once one conflicting header is verified, the peer gets its own time. The original
script now commits the honest chain after 33.4 s.

**Attempt.** At first only work earned time. The model tester of this change got a fork committed against an honest chain whose difficulty rises
late. Headers with the difficulty of the fork point now earn time too (`late_proof_with_rising_difficulty_outlasts_the_deadline`). Counting them
in full made two existing tests with cheap headers exceed 30 s, so they count against the whole claim, and earn at most four times what their work does.

The next model tester beat a proof in a section of low difficulty, because only work renewed the 8 s of saved time. Any new header does now
(`late_proof_keeps_its_time_in_a_section_of_low_difficulty`).

**What remains.** A chain earns too little time if it starts with far less work per header than the fork point, or with less than about an eighth of its rival's.
The peer's first conflicting reply must be complete by the deadline. That is 64 headers on the native protocol, and 2,000
on Bitcoin's. Until then the node has verified nothing that tells it from a liar without work that drips, and waiting up to 20 s for
each such reply would let any liar exceed 30 s for free. Verifying replies while they arrive would narrow this, and was not built.

**Tests.** `honest_peer_that_connects_just_before_the_deadline_gets_its_time`. `honest_peer_whose_first_reply_ends_after_the_deadline_gets_its_time`
and `late_proof_with_nearly_all_work_at_its_end_outlasts_the_deadline` are expected to fail.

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

## A reply that is incomplete at the deadline

**Symptom.** 9 of the first 900 `full-link` seeds still committed a fork. Work counted only at the end of a reply, and a Bitcoin reply has 2,000 headers.

**Fix.** While blocks are held for a peer, its reply is verified and linked in parts (`headers/partial_replies.rs`). That left 6 forged commits in 4,000 seeds:

| Seed | Cause | Change |
| --- | --- | --- |
| 300 | A fork passed the honest pin after the deadline, so the peer had no conflict yet | A proof that was leading or keeping pace has 4 s to find its fork |
| 914 | The deadline counted wall time, and denied a slowed proof its next hold | It spares such a proof |
| 2499 | The fork was at the end of a slow lookahead reply | Those are linked in parts too. A reply of known headers that would miss the deadline ends in a reconnect |
| 2900 | A corrupt record dropped a proof that was over 24 s old, with no new deadline | Any challenger's loss sets one |

Seeds 2006 and 3071 passed after the first of these changes, and were not traced. A later sweep found seed 71236: the spool quota dropped the first parts, and the rest had no parent.
The reply is now linked again from its start.

On real processes with the Bitcoin protocol, one run each:

| Honest peer | Before | After |
| --- | --- | --- |
| Connects after 19 s, and its reply takes 13 s | Fork after 24.0 s | Honest chain after 32.3 s |
| Shares 12 kB/s with 12 liars | Fork after 24.0 s | Honest chain after 31.1 s |
| The same, with 1,700 known headers before the fork | Fork after 24.1 s | Honest chain after 24.1 s |

**Cost.** A peer that drips real conflicting work now earns time too, which adds to [513](513-forks-with-work-delay-commits.md). Of 1,000 `compound` seeds from 70000, 5 exceeded 30 s, against 2 before.
The new ones that were traced use the Bitcoin protocol; in nearly all, drippers of the honest chain delay the execution of a heavier, invalid branch.
`traffic_that_adds_no_work_does_not_lengthen_a_contest` had liars whose unfinished replies were heavier forks. They now send headers without a known parent.
`known_or_cheap_headers_do_not_lengthen_a_contest` has liars whose replies can be linked.
The original workload is `unfinished_replies_with_work_do_not_lengthen_a_contest`, an expected failure of bug 513.

**Tests.** `honest_peer_that_connects_just_before_the_deadline_gets_its_time`, `honest_peer_whose_first_reply_ends_after_the_deadline_gets_its_time`,
`honest_peer_whose_conflicting_reply_a_full_link_delays_gets_its_time`, `known_headers_in_a_slow_reply_do_not_use_up_the_hold`,
`slowed_proof_that_has_not_reached_its_fork_keeps_its_hold`, and those in `challengers.rs`.

## What remains

A late or slowed proof loses if no conflicting header has arrived by the deadline. It also loses if its chain starts with far less work per header than the fork point, or
with less than about an eighth of its rival's. The first looks like a bare claim and the second like cheap headers, and neither may stretch a gap beyond 30 s.
`late_proof_with_its_work_at_the_end_equals_cheap_headers` shows two such worlds with identical inputs on the Bitcoin protocol, whose headers come in order.

The native protocol could ask for the last segment first. That was not built: the work may be in any segment, and extrapolating from one would sell a whole hold for 1,024 headers.
No order of requests avoids the two worlds. Some segment is still unread at the deadline, and the chains need differ only in its work and in hashes that the node cannot yet link.
`late_proof_with_nearly_all_work_at_its_end_outlasts_the_deadline` is expected to fail.

A longer deadline for listed peers has the same two worlds at its end, and lets any listed liar exceed the 30 s with a bare claim. A restore, which promises no progress, has none: see [2120](2120-lighter-fork-beats-a-slow-mirror.md).

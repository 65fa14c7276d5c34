# 492: a follower passes on no rejection (open in part)

**Found by** the model tester of the fix for [2005](2005-follower-confirms-a-held-fork.md).

**Symptom.** A signer held an invalid fork and then rejected it. A client without signers, whose only peer was the signer's follower, stalled with `header_unavailable`.

**Cause.** The follower's notice starts a hold on the client. That ends only if the follower names an invalid block ([2003](2003-checkpoint-looks-like-a-rejection.md)), and a follower never executes the fork.

A signer that a quorum's signatures moved off the fork stalled its client in the same way.

**Fix.** A signer signs each invalid block, and that statement is relayed like the others. A node names the blocks off its chain that a quorum has rejected in its own InvalidBlocks.
Rejections never change its own marks or chain. Passing on the unsigned frame would let a liar bring back bug 2003.

**Wrong guess.** The first version signed every stored mark. A sidecar can reject a block without committing the valid ones below it, and the client would then commit those.
So a signer signs only once it has committed the parent. A mark does not record that parent, so a restarted signer signs none again; its peers keep the statement.

**Cost.** A new frame, which 0.3.0 skips. After a rejection, each new connection gets up to 272 bytes for each signer.
The client still stalls as in [530](530-rejected-fork-stalls-the-client.md) if no quorum has signed the rejection, or a follower of 0.3.0 drops it.

**What remains.** The model tester of this fix rejected three siblings in turn. A node keeps each key's two highest blocks, so the third was dropped if its hash was the lowest, and the client stalled.
A larger count only moves that limit, and delays the heartbeats on each new connection. Keeping the newest needs a signed time, and was not attempted.
`follower_passes_on_a_rejection_below_two_earlier_ones` and `follower_passes_on_a_rejection_that_its_signers_do_not_sign` were expected to fail.

**Tests.** `follower_passes_on_the_rejection_of_its_signers`, `follower_passes_on_no_rejection_without_a_quorum_or_of_its_own_chain`, `signer_passes_on_the_two_highest_rejections_of_a_quorum`,
`signer_signs_a_rejection_only_if_it_commits_the_parent`. On real processes, the client commits the valid chain in all four variants of the original case, and behind the moved signer.

**Signed rejections are deleted.** They confirmed blocks that no limit had covered, which brought back bug 210 for the clients of sidecar signers ([commit limits](../peer-commit-limits.md)). Such a client now always stalls, and needs `signers` or a checkpoint.
`client_of_a_follower_commits_after_the_signers_reject_a_heavier_fork` is expected to fail.

**Attempt, undone.** In a prototype, a node dropped its heavier chain once every confirming peer claimed less work, and one announced a limit on another branch. That passed this expected failure and the first of [530](530-rejected-fork-stalls-the-client.md).
It committed a forged block after 0.3 s behind a source that was wiped and then deceived, which sends the same messages. No test had that case; `lighter_fork_that_the_only_source_confirms_does_not_replace_a_verified_chain` now does.

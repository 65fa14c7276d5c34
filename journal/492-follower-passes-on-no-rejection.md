# 492: a follower passes on no rejection

**Found by** the model tester of the fix for [2005](2005-follower-confirms-a-held-fork.md). **Open.**

**Symptom.** A signer held an invalid fork and then rejected it. A client without signers, whose only peer was the signer's follower, stalled with `header_unavailable`.

**Cause.** The follower's notice starts a hold on the client. That ends only if the follower names an invalid block ([2003](2003-checkpoint-looks-like-a-rejection.md)), and a follower never executes the fork.

**Not attempted.** The follower could pass on its signers' InvalidBlocks. That frame is not signed, so it must not accept a liar's.

**Test.** `follower_passes_on_the_rejection_of_its_signers` is expected to fail.

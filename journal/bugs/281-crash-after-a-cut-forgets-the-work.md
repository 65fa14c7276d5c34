# 281: a crash right after a cut for corruption forgot the removed work

**Found by** the model fixer of bug [269](269-cut-after-corruption-forgets-the-work.md), as a limit of that fix, and reproduced later.

**Symptom.** A node with 3,000 headers had a corrupt one at 2,750, and only the peer of a lighter fork above 2,000. It was killed as soon as the commit
record showed the cut. After the restart it committed the fork up to 2,895. With the kill 3 s later, it stalled.

**Cause.** The truncation was durable at once, and the required work only with the next commit. A storage fault in between had the same effect.

**Fix.** The coordinator hands the bound to the store before the cut, and the truncation's record has it. So does the next commit, which may have
been requested before the cut. A reorg needs none: the lighter chain's work would not keep that chain from being committed.

**Cost.** One method of `Storage`, with a default.

**Tests.** `cut_for_corruption_stores_the_work_of_the_removed_headers_at_once` and `lost_chain_survives_a_power_cut_until_a_commit_that_follows_its_truncation`.

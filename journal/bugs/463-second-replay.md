# 463: a second replay fetched one block at a time

**Found by** the model tester of the operator's tools. The fix of bug 408 was incomplete.

**Symptom.** A pruned Bitcoin node lost its executor's state again during a replay. It had executed 574 of 2,900 blocks after 30 s; it now needs 0.7 s for all.

**Cause.** The first replay had filled the staging quota. Those bodies are below the end of the replay, so they still counted, and nothing
consumes them until the second replay reaches them.

**Fix.** When the executor attaches, the committer notes each gap below stored bodies. The quota counts only the bodies up to the end of the gap that is being filled.

**Cost.** One more quota on disk for each such loss, as on the native chain.

**Test.** `second_replay_fills_the_staging_quota_beside_the_bodies_of_the_first`.

# 264: new keys signed the forged commits of removed keys and sources

**Found by** the model tester of the operator's tools, on real processes. Release 0.3.0 has it too.

**Symptom.** Two signers were deceived. One reload gave each a new key and an honest source, as the remedy of `signer_conflict` says. Before that source had proven its chain, the new keys signed the forged commits,
so the fleet committed them again after its rewind.

**Cause.** A signer named and signed its committed block whatever had led to it. [Bug 242](242-new-keys-sign-an-abandoned-chain.md) covered only a fork that was already proven.

**Fix.** A heartbeat and a signature go only up to the last committed block that a listed source has had, or that a checkpoint or a quorum of the listed keys covers.

**Cost.** After its sources are replaced, and at its upgrade from 0.3.0, a signer signs nothing above the quorum's block until a source has shown the commits.

**Limits.** A lying source that stays listed still counts, so replace it no later than the keys.

**Test.** `new_key_signs_only_the_commits_that_a_listed_source_has_had`, for a reload and a restart.

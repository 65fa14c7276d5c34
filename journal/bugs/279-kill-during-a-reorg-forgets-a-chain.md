# 279: A kill during a reorg makes a sidecar forget the replaced chain

**Found by** the model fixer of the sidecar, from the code. The fix of bug [239](239-restart-forgets-a-rival.md) missed it.

**Symptom.** A heavier fork that ends in invalid blocks replaced the honest headers. The sidecar was killed within milliseconds, and restarted while
the honest peer was down. It committed 30 valid blocks of the fork. A kill one second later did no harm.

**Cause.** The store makes the truncation durable at once, but the replaced chain became a rival only in the next commit record.

**Fix.** Fork choice tells the store which chain it replaces. The record of the truncation has it as a rival, and lowers the forks of the others.
So does the next commit, which may have been requested before the reorg.

**Not built.** Doing that for every truncation. After a rejection, the invalid chain would be the rival, as in bug [522](522-rival-outlives-its-rejection.md).

**Cost.** After such a kill, a signer does not know the source of that rival. If it stalls commits, only a checkpoint ends it.

**Tests.** `replaced_chain_outlives_a_kill_during_its_reorg` and `replaced_chain_survives_a_power_cut_until_a_commit_that_follows_its_reorg`.

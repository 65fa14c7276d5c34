# 547: a stored rival that was ahead of the clock stopped commits after a restart

**Found by** the model tester of the fix of bug [297](297-invalid-chain-ends-a-rewinds-wait.md), which caused it. No release has it.

**Symptom.** A future-dated rival forked at 999. After a restart the node verified it again, but stayed at 900 with `header_unavailable` while 940 was due.

**Cause.** The record of such a rival ends once the tree has it again, since the rival then limits commits by itself. That applied only to records without a tip, and I had since given it one.

**Fix.** The rule applies to a record with a tip too.

**What remains.** Since [2007](2007-future-extension-hides-a-heavier-chain.md), the verified chain must have that tip. A rival that has replaced its last header meanwhile causes the stall again.
A signer also stores its source's tip, which stops all commits once it is replaced. So does a rival that 0.3.0 has stored, since no hash shows which blocks it has.
A fix of that was undone, because it caused [381](381-future-headers-hide-a-record.md).

**Test.** `stored_future_rival_stops_no_commit_once_it_is_verified_again`. `stored_future_rival_stops_no_commit_once_its_tip_is_replaced` and `replaced_future_tip_of_a_source_stops_no_commit_below_its_fork` are expected to fail.

**Since the [chain records](../chain-records.md) were unified.** The stall after a replaced tip remains, and now names the tip that `chainsync chain-records remove` takes. Tests: `removal_ends_a_stored_future_rival_whose_tip_is_replaced` and `removal_ends_the_replaced_future_tip_of_a_source`. No expected failure is left. The known issues list the remaining stall under [703](703-checkpoint-leaves-a-chain-record.md).

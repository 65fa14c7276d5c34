# 349: `ChainsyncDiverged` named an honest node that lagged

**Found by** the model tester of the request histories.

**Symptom.** Four honest nodes were at height 1,300, one at 1,060, and two diverged ones at 1,050. The alert named the last three.

**Cause.** Only those three had sampled the heights near 1,050, so the honest one was in the minority there.

**Fix.** A node that contradicts more than half of the fleet at any height is named for that alone, and its samples outvote nobody.

**Cost.** One recording rule, with a series for each such node.

**Tests.** A case in `alerts_test.yml`.

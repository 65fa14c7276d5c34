# 315: `ChainsyncDiverged` missed a node, and named an honest one

**Found by:** the model tester of the operator's tools.

**Symptom:** A diverged node at height 880 shared no sample above the fork with a fleet at 900. After one missed scrape, the
alert also named an honest node for 15 minutes.

**Cause:** Nodes sampled only the last multiples of 1, 100 and 10,000. The rule judged each instant and each height alone,
and a tie named both sides.

**Fix:** Nodes also sample the last odd multiple of each power of two, so two that are `d` apart share a height less than
`2d` below the lower one. The rule collects 15 minutes of samples first, and judges each node at the contested height that
most nodes have. Cost: 20 more header reads and 40 more series per scrape at height 2,000,000, and the alert waits one more
minute.

**Attempts and limits:** More samples under the old rule would have caused more ties. A recording rule would read better, but
stores a series for each height. A fork that is shallower than `2d` is seen only while the fleet passes those heights;
`chainsync status` finds it at any distance. The original script waits for exactly nine series, so it needs that count
changed.

**Test:** `divergence_alert_names_a_forked_node_below_the_fleets_last_hundred`, and a case in `alerts_test.yml`.

**Regression.** The model tester of this fix found that one diverged node hid a second, which agreed with the fleet at the most sampled
height. A minority at any height now counts too. So an honest node is named if it shares a height with nothing but two diverged ones.

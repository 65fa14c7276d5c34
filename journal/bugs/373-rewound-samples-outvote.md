# 373: `ChainsyncDiverged` named a correct node after a rewind of the fleet

**Found by** the model tester of the operator's tools, on a real Prometheus. No release has it.

**Symptom.** The node that restarted first was named for over five minutes, while all nodes agreed.

**Cause.** Since [315](315-divergence-alert.md), the rule collects 15 minutes of samples. The others' samples from before their rewind outvoted it at a height at which they were not scraped again.

**Fix.** Only samples since a node's last start count. The new metric `start_time_seconds` tells them apart.

**Considered.** A fall of `committed_height` would need no metric, but a rewound node can pass its old height before the first scrape.

**Cost and limits.** The rules need Prometheus 2.33. The samples of a node that is still stopped, or that runs 0.3.0, count for the whole 15 minutes.

**Test.** A case in `alerts_test.yml`.

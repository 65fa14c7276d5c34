# 333: `ChainsyncInvalidBlock` missed a rejection before the first scrape

**Found by:** the second model tester of the operator's tools.

**Symptom:** A new node that had rejected a block before Prometheus scraped it raised no alert.

**Cause:** The rule needed a rise between two samples.

**Fix:** It also fires for 30 minutes on a new series above 0.

**Test:** A case in `alerts_test.yml`.

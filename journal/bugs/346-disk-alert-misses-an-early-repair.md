# 346: `ChainsyncDiskFaults` missed a repair before the first scrape

**Found by** the model tester of the request histories.

**Symptom.** A node that had been down for over 30 minutes fetched 300 lost bodies again, and no alert fired.

**Cause.** `increase` needs a lower sample in its range.

**Fix.** The rule also fires for counters above 0 that had no sample 30 minutes earlier.

**Cost.** After a gap of five minutes in the scrapes, a node with old faults raises the alert once more.

**Tests.** A case in `alerts_test.yml`.

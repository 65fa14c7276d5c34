# R16, R17, R18: two alerts were wrong, and the only Service led to unready pods

**Found by** the model review of release 0.5.0.

**Symptom.** `ChainsyncMissedRewind` fired without end for a node without signers. `ChainsyncDown` never fired in a job with another name than `chainsync`, although the rules advise one job for each fleet. Clients of the Service reached pods that were behind.

**Cause.** The first rule lacked the condition on signers that `chainsync status` has. The second had a fixed name. The headless Service must publish unready pods, so that members find each other.

**Fix.** The first rule has that condition. The second matches `chainsync.*`, and any target that has answered as a node within 14 days. A second Service, `chainsync-api`, leads only to ready pods.

**Tests.** The last two cases of `alerts_test.yml`, which fail with the old rules. No Kubernetes has run the manifest.

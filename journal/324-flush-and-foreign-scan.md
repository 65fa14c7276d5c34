# 324: A flush aborts, or waits for, another client's scan

**Found by** a model tester of the clients and connectors.

**Symptom.** With one RPC reply slower than 250 ms, a wallet's `scantxoutset` ended with 900 of its 2,000 coins. A pruned sidecar
that restarted during a scan committed nothing, and reported its full node `down`.

**Cause.** The flush sent `abort` on a timer, before it knew that its own scan had started. And every position of a pruned
sidecar counted as durable, so it needed a flush.

**Fix.** No flush starts during a scan. An `abort` is sent only if `getrpcinfo` has shown a scan no older than the call, and no
refusal has arrived in the 250 ms since. Without a flush, the sidecar attaches at its pruned height, which lets nothing more be pruned.

**Limit.** `abort` names no scan. One that another client starts in the moment between the end of the sidecar's and the
arrival of that call is still aborted.

**Cost.** One more call for each flush, and the sidecar's own scan runs 250 ms longer.

**Tests.** `flush_does_not_abort_an_older_scan` and `pruned_sidecar_commits_during_the_scan_of_another_client`.

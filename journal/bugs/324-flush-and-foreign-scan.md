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

## The first fix was incomplete

A model tester of that fix delayed the reply to the sidecar's scan by 0.6 s. A wallet's scan that started meanwhile ended with 600
of 2,000 coins: any younger scan counted as the sidecar's, and the `abort` relied on a check that was 250 ms old. Now it directly
follows a check, which must show the same start time as the first one. The limit above remains, for one round trip. So does the
case that the sidecar's scan ends before the first check, and its reply is delayed beyond the second.

**Test.** `flush_does_not_abort_the_scan_that_follows_its_own`.

## The scan is gone

No check can close the last round trip, because `abort` names no scan.

**Fix.** The flush is a `gettxoutsetinfo` with parameters that the full node refuses after it has flushed, and before it reads a coin. An earlier design had
dismissed that method for its scan. The flushed block is the tip before the call, if the chain still has it afterwards. The abort, its checks and their tests are deleted.

**Evidence.** `litecoind` 0.21.2.1 logs the flush, and has the pruned blocks after `kill -9`. For Bitcoin Core, see [the review](../bitcoin-core-review.md).

**Cost.** The full node must be version 0.21 or later, and an `rpcwhitelist` needs `gettxoutsetinfo`. The order of flush and refusal is not documented. A version
that changed it would repeat more after a crash, and a pruned sidecar would download those blocks again.

**Tests.** `sidecar_flushes_without_scans_and_commits_while_flushes_are_forbidden` and `pruned_sidecar_commits_and_flushes_during_the_scan_of_another_client`.

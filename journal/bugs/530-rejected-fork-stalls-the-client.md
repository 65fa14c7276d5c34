# 530: a branch that the only peer has rejected stalls its client (open)

**Found by** the model tester of the fix for [257](257-holding-node-hides-its-chain.md).

**Symptom.** An archive rejects a heavier fork and commits the honest chain. A client that has that fork's headers, but not the invalid body, stalls with `body_unavailable`.
Without a hold, that hit 1 to 3 of 6 clients in each build. After a hold it hit none of 10 with release 0.3.0, 4 of 10 with the first fix for bug 248, and 8 of 18 with that of 257.

**Cause.** Held bodies are withheld, and the archive serves none of a rejected branch. The client has only the time between the release and the rejection to fetch the invalid one.

A client that has the invalid body stalls too, with `header_unavailable`, if its holder leaves or restarts before it rejects the branch.

**Not fixed.** The attempt in [492](492-follower-passes-on-no-rejection.md) committed a fork. The client cannot tell this from a valid heavier chain whose peers have left (bug 510), and never falls to a lighter chain.
Serving the bodies of a rejected branch would fix it. The store serves only the main log.

With the invalid body, the client could learn the verdict only by executing held blocks, which commits them if they are valid. Its inputs are those of
[295](295-restarted-holder-looks-like-a-rejection.md), where they are a valid fork and the lighter peer is still downloading the honest chain. Release 0.3.0 executes them in both cases. Safety wins.
Since the fix for [278](278-holder-outage-ends-a-peer-hold.md), a neighbor that has the same headers from the client does not end that wait either.

**Tests.** `branch_that_the_only_peer_has_rejected_does_not_stop_commits` and `branch_of_a_lost_holder_does_not_stop_commits_beside_a_peer_on_a_lighter_one` are expected to fail.

**Since [commit limits](../peer-commit-limits.md),** a peer names only an invalid block that was within its limit, and only until it restarts. So the client also stalls behind a sidecar, or an engine that rejects the block while it is unconfirmed.

# 320: `reconsiderblock` reconnects a withdrawn branch

**Found by** a model tester of the clients and connectors.

**Symptom.** A follower had rolled back a fork. The quorum tip then dipped below the fork point and returned, and `litecoind`
showed the fork again for 3.4 s while the sidecar was ready.

**Cause.** The sidecar reconsidered the lowest marked block, which clears the marks of all its descendants.

**Fix.** It reconsiders the highest offered block that its rollback has disconnected. That clears the ancestors, but not their
other children. A fork that the call reconnects all the same is rolled back at the next poll, without the grace period of 3 s.

**Not built.** Reconsidering the highest offered block that the full node knows, on any branch. As I recall its code, that can
leave a block flagged as the child of an invalid one under a valid parent, which its consistency check on regtest treats as fatal.

**Still open.** If the quorum returns only up to the fork point, or the sidecar has restarted since the rollback, the fork is
connected for one poll. No RPC call clears a block's mark without those of its descendants.

**Tests.** `withdrawn_fork_stays_marked_when_a_lower_rollback_is_undone`. `withdrawn_fork_stays_marked_when_the_quorum_returns_to_its_fork_point`
is expected to fail.

# 7701: a follower's restore exited with 1 if a client had connected

**Found by** the model developer of the audit, with its mirror fault, on real processes.

**Symptom.** A sidecar restored from a signed mirror. If its full node connected first, it exited after 10 s and claimed that no signature covered the blocks.

**Cause.** Any peer that is no mirror starts the wait of 20 s for the signers' heartbeats. The restore took the commit limit during that wait as final.

**Fix.** The limit is not final while that wait runs. Skipping the wait was rejected, because a client may be a member that relays a revocation.

**Test.** `restore_of_a_follower_with_a_client_ends_at_the_signed_block`.

**Cost.** Such a restore takes at least 20 s.

# 340: sparse heartbeats kept a stale follower ready

**Found by** a model tester of the fixes for signed fleets, on real processes.

**Symptom.** A liar with one stolen key forwarded an honest heartbeat every 21.2 s. The follower was ready in 69 of 70 samples while 15 blocks behind.

**Cause.** My fix of bug 302 discarded a signer's due heights after each silence, which granted the lag of a first heartbeat again.

**Fix.** A heartbeat after a silence can only raise them.

**Test.** `sparse_honest_heartbeats_do_not_keep_a_stale_follower_ready` in the core's adversary tests.

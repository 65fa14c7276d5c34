# 3202: a restart of the honest peer ended its hold

**Found by** the model tester of commits, on real processes.

**Symptom.** An honest chainsync node restarted in 0.4 s during its proof, and the node committed a lighter fork at once.

**Cause.** A node that has just started claims less than it has: genesis before its first pass, and on a follower its committed block until it has heartbeats. Any lighter claim ended a challenge in the same pass.

**Fix.** A lighter claim on a later connection counts as silence, so the interrupted challenge lasts its 3 s, also if that connection closes too. A node also accepts no inbound connection until its first pass has published its claims.

**Cost.** A peer that really has less after a reconnect holds blocks for up to 3 s more.

**Test.** `lighter_claim_of_a_restarted_peer_does_not_end_its_hold`. The order of the first pass and the first connection is a race of milliseconds, and has no test in the project.

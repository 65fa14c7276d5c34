# 3320: a restart delays a new payment

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** Behind 1,000 old payments, a new one took 28 s.

**Cause.** The old ones counted as new, and filled the relay.

**Fix.** Those of the first listing leave an eighth of it. A first version also held back the old parent of a new child, which a peer then stored as an orphan; a parent now shares its child's room.

**Tests.** `backlog_leaves_room_for_new_transactions`.

**Cost.** A backlog leaves an eighth more slowly.

# 4102: the client of a snapshot flooded for free

**Found by** the model tester of peers, on real processes.

**Symptom.** It sent 1 GB of transaction parts in 10 s and stayed connected.

**Cause.** Its messages were dropped before the relay, which alone charged them.

**Fix.** They become waste.

**Test.** `transaction_from_the_client_of_a_snapshot_is_waste`.

**Cost.** None.

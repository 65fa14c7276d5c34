# 5109: `rewind` said that a custom executor needs no change

**Found by** the model tester of the clients, on real processes.

**Symptom.** After a rewind to 500, an executor with its own state was at 900, and the command called it unaffected.

**Cause.** The absence of a built-in state counted as a state below the height.

**Fix.** Without such a state, the command says to roll the executor back.

**Test.** `rewind_calls_an_executor_unaffected_only_if_it_has_read_its_state`.

**Cost.** None.

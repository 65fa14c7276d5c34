# A repeated `fleet rewind` restarted a node again

**Found by** the tests under load: in `one_command_moves_a_signed_fleet_to_a_deep_fork_and_can_be_repeated`, a signer once logged its rewind twice.

**Symptom.** The command repeats its order until the node has restarted. If the new chain's headers arrived during that request, the node restarted once more and dropped its later ordered checkpoints, or refused with "the config has a checkpoint of the abandoned chain".

**Cause.** The node read the header at the order's checkpoint, and then those at its other checkpoints. If the first was missing and a second had arrived, it took that one for a checkpoint of the abandoned chain, even if both were the same block.

**Fix.** It reads the order's checkpoint last.

**Test.** `repeated_rewind_restarts_no_node_that_receives_the_checkpoint_meanwhile`. It failed in 6 of 6 runs without the fix, and in none of 24 with it.

**Cost.** None.

# 3504: `fleet rewind` reported success beside a checkpoint of the abandoned chain

**Found by** the model tester of the clients.

**Symptom.** With a checkpoint at 50 in the config, `--height 40 --checkpoint 60:…` undid 65 commits and left the node stalled with `below_anchor`.

**Cause.** Only the checkpoints from the order's own upward were examined, and only if the node restarted.

**Fix.** A node that lacks the order's block examines the first checkpoint above `--height`. If its own chain has that one, the order is refused for a checkpoint of the config, and removes one of an earlier order.
A node that has no header at such a checkpoint cannot tell which chain it is of, and accepts the order.

**Test.** `rewind_refuses_a_lower_checkpoint_of_the_abandoned_chain_in_the_config`.

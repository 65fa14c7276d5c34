# 222: a reload or a restart erases a verified heavier chain

**Found by** a model tester of the operator's tools. A node with a slow clock had stopped below a lighter fork. After one more correct
checkpoint, or a restart, it committed that fork. A reload during a slow proof also gave a gap of 33 s.

**Cause.** Any changed anchor removed every spool, and a rival that is ahead of the clock existed only there.

**Fix.** A new anchor cuts only the spools that fork below a checkpoint, or are not known to have a new one. It sets a new deadline only if it
cuts the main log or a challenger's headers, or admits a refused chain. A change of the signers, and any change on a follower, still starts
every claim again. The commit record stores a future rival's fork height and work in its `deep_fork` field. After a restart the node
commits nothing above that fork or its stored limit until it has verified that much work again, ahead of the clock or not.

**Attempt.** At first a rival was stored only once the limit had reached its fork. The model tester of this change restarted the node before that, and
got the fork committed (`heavier_future_chain_that_forks_above_the_limit_outlives_a_restart`).

The next model tester found that the stored rival then stopped the blocks below its fork too (`stored_future_chain_does_not_stop_the_commits_below_its_fork`).

**Cost.** A restart no longer ends the stall for a liar's heavier future chain; a checkpoint above its fork does.

**Tests.** `heavier_future_chain_outlives_a_new_anchor_and_a_restart`, `new_checkpoint_keeps_a_proof_that_agrees_with_it`.

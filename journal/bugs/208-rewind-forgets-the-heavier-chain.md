# 208: after a rewind, the node committed the same fork again

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** A node in `deep_fork` was rewound to the fork, as the stall advises. It committed the liar's chain again before the honest
inbound peer had redialed.

**Cause.** The record of the heavier chain ended as soon as that chain could replace the main log, both in `Store::rewind` and in
`DeepFork::merge`. That assumed that its headers were still in the tree, which is false after a restart.

**Fix.** The record ends only when the main log has that much work, when a checkpoint or a quorum covers a block above the fork, or when
a block that both chains share fails execution. Until then the work rule commits nothing. Once the fork is no longer below the
irreversible height, the stall is `header_unavailable`, with a reason that names the fork, and `anchor export` works again.

**Cost.** If no peer ever supplies the heavier chain again, the node waits until its own chain has overtaken it, or for a checkpoint.

**Test.** `rewound_node_commits_no_lighter_chain_than_the_one_that_it_has_verified` in the core's adversary tests, and
`rewound_node_waits_for_the_heavier_chain` in the daemon's. The unit test of `DeepFork::merge` asserted the old ending, and lost that case.

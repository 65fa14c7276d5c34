# 2101: a node with an engine exited after a rewind

**Symptom.** After `fleet rewind` on a signed fleet, each follower whose engine was not yet rolled back exited once the quorum signed past the engine's height. The recovery guide promises the stall `executor`.

**Cause.** An engine on another branch caused a stall while work alone had chosen the chain's block, and an exit once that height was committed, checkpointed or signed. The exit protected nothing: an executor that is not attached gets no block.

**Fix.** Both cases are the same stall, and differ only in the remedy that the reason names. The node continues when the engine reconnects at a block of the chain.

**Test.** `engine_on_another_branch_is_refused`, which asserted the exit before.

# 225: `anchor export` pinned a fork that the node's own checkpoints exclude

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** `verify` reported a contradicted checkpoint, but the export succeeded, and a new node committed the fork beside an honest peer.

**Cause.** The export never compared the store with the configured anchor.

**Fix.** It refuses if a configured checkpoint at or below the committed height differs from the stored header.

**Test.** `export_refuses_commits_that_contradict_a_configured_checkpoint` in the daemon's tests.

# 616: a reconnecting source made a signer wait for another signer

**Found by** the model tester of the fixes for signers, on real processes.

**Symptom.** With one signer down and a source that reconnected every 3 s, commit gaps were 25 s in place of 3 s.

**Cause.** Since my fix of bug 246, each reconnect started a round of dials, and the hold awaited every listed address in it.

**Fix.** A signer's hold awaits only sources.

**Test.** `reconnecting_source_does_not_make_commits_wait_for_another_peer`.

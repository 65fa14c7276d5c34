# 244: The work of invalid headers keeps an honest claim from being proven

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** A liar had 105 valid and 60 invalid blocks, and a connected native peer 150 valid ones. The sidecar committed five blocks of the fork.

**Cause.** A native claim states its work, and was neither fetched nor awaited unless it outweighed the best *headers*. So it never became a rival.

**Fix.** Where blocks are validated ahead of their commit, an anchored claim is proven, and holds commits, if it outweighs the *valid* work.

**Cost.** A sidecar that is behind fetches lighter forks from native peers, as it always did from Bitcoin peers. A liar gains nothing: it could claim more work.

**Tests.** `claim_above_the_valid_work_holds_commits_until_it_is_proven` and `unproven_claim_above_the_valid_work_keeps_the_progress_promise`.

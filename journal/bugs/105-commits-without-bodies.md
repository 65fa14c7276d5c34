# 105: an archive committed blocks that it had never stored

**Found by** the model tester of the clients.

**Symptom.** With an engine at 900 and an empty directory, `committed_height` and `downloaded_height` were 900, `stored_bytes` was 0,
and `/blocks/900` was 404.

**Cause.** By design: the record rolled forward to the engine's position, and the retained bodies were fetched afterwards.

**Fix.** The executor still continues from its position, but the committed height rises only over bodies that are durable or below
the retention: it follows the end of the backfill. So a record can now have `committed` below `first_body_height - 1`, and a start resumes the
download from the latter. Stores that have already rolled forward keep their height. The backfill yields to new blocks, which would
stop all commits behind a long download, so it gets the priority whenever a commit has waited 2 s.

**Alternative.** Skipping only below the retention needs no new state, but the engine of a wiped archive would get no block until the
whole chain was downloaded again.

**Cost.** Such a node reports, and as a signer signs, a low height until its backfill is complete. It was not ready in that time before either.

**Tests.** `wiped_archive_commits_as_its_bodies_arrive_while_the_executor_runs_ahead`. The simulator's durability rule now covers the backfill too.

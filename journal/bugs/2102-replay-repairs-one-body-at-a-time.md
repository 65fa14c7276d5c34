# 2102: a replay repaired one body at a time

**Symptom.** A ledger node with 100,000 committed blocks of 300 bytes lost its segment directory. With a peer 50 ms away, it committed nothing for 60 s and showed `syncing`.

**Cause.** The window takes committed bodies for stored. The executor reported only the first missing one, and waited for its round trip and a commit. The scrubber reported single heights elsewhere, 1,024 at a time.

**Fix.** If the store lacks a body that the executor needs, the coordinator looks up the next 16 pages of 1,024 blocks, and queues the absent ones as ordinary runs. It stops at a page that is complete. A corrupt body that is present causes no such search. The original script is synced after 2 s, with a longest commit gap of 1 s (one run).

**Limit.** The scrubber still repairs bodies below the executor's position one request at a time. No commit waits for those.

**Test.** `replay_fetches_the_bodies_of_a_missing_segment_in_runs`.

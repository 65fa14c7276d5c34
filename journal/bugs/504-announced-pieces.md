# 504: announced pieces took the head block's reserve, or slowed a sync 30-fold

**Found by:** the model tester of the wire protocols.

**Symptom:** Four liars that each announced one piece, and three slow readers, stopped a node with a budget of 64 MiB for 60 s. One such liar cut a sync from
peers without pieces from 19 to 0.6 blocks a second.

**Cause:** An announcement alone divided a body and reserved its assembly, and nothing undid that. Peers without pieces got such a body only after it had been the
head run for 1.5 s. Queued requests of clients left no headroom, and a head run without memory could take none from assemblies or from replies being served.

**Fix:**

- A body other than the head is divided for a partial holder only where division is useful anyway.
- A division that has no piece and no request is undone. A divided head run whose pieces nobody offers is requested whole at once.
- A head run that lacks memory after 3 s discards the farthest incomplete bodies, and makes blocked connections release their replies.
- Queued requests leave the headroom of one body.

**Cost:** Discarded pieces are fetched again.

**Tests:** `announced_pieces_do_not_slow_peers_without_pieces`, `incomplete_bodies_give_up_their_memory_for_the_head_run`,
`head_run_without_memory_makes_blocked_replies_release_theirs`.

# 424: a released GetPieces reply was never finished

**Found by:** the model tester of the wire protocols.

**Symptom:** After a short lack of serving memory, an idle server sent no further byte of a reply of 4 MiB for 40 s, and kept the connection.

**Cause:** Pieces of a cached body are copied under a lease on the whole body. A reload charged both to the share for reloads, which holds one body and 2 MiB.
So it always failed, and a started reply was retried without a limit.

**Fix:** The lease, which lasts only for the copy, is charged to the whole serving quota. A reload that fails for 20 s, whatever the cause, closes the connection,
because no other frame can pass the unfinished one.

**Cost:** None known.

**Tests:** `released_reply_with_pieces_of_a_cached_body_is_finished`, `reload_has_a_deadline`.

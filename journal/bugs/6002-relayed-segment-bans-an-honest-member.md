# 6002: a follower bans a member for an unlinked segment

**Found by** the model tester of the header relay, on `3e05c4c0`, before any release.

**Symptom.** A stolen key named the last block of an invalid segment. A follower fetched that block by name from an honest member, and banned it.

**Cause.** Every named request was answered from the relayed segments, which are not yet checked in context.

**Fix.** A segment is served only to a request for exactly its length. Signers' blocks are requested in at most 512 headers, and a shorter segment ends at a checkpoint.

**Test.** `unlinked_segment_is_served_only_whole`, which fails with the fix switched off. The finder's script now passes.

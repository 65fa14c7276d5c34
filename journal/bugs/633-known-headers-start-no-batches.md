# 633: A peer that has the headers fetches no long run of mined blocks (open)

**Found by** the model tester of the fix for [627](627-few-bodies-and-many-mined-blocks.md), which missed it.

**Symptom.** A sidecar with few bodies restarted during the batches, and its peer stayed at 7 of 90 blocks. A peer with 10 blocks of its own fetched none of 30.

**Cause.** Only a reply with over 16 headers starts the batches, and a peer that has the headers gets a shorter one. A peer also ignores a batch with less work than its tip.

**Partial fix.** The first announcement has 16 headers instead of 8, so the second case works up to the full node's own limit of 16 blocks.

**Not built.** A full node does not say which bodies it lacks. The sidecar would have to announce all its stored headers on every connection.

**Test.** `peer_that_has_the_headers_fetches_many_mined_blocks` is expected to fail.

# 9702: a fleet without signers fills its own inbound slots

**Found by** the model tester of the fixes, on real processes. The fixes of 8702 and 8704 caused it.

**Symptom.** 30 nodes without a fleet key list each other and two outside peers, with 10 inbound slots each. With a block every 15 s, they made 3,438 dials in 60 s, and their clients were evicted and unready in 13% of the samples. No commit was wrong.

**Cause.** The members wait for each other, so no block has a majority, and each starts a search. A repeated search gave every listed address a slot for an hour, in which the refused ones were redialed.

**Fix.** The slots are kept only if the search has gained a majority (`record_majority` in `peers/slots.rs`).

**Open in part.** Each block without a majority still starts a search, since one search for several blocks would reopen [8704](8704-fork-in-two-steps-starts-no-search.md). So the fleet is at rest only between blocks. One run each, on a busy machine:

| Block interval | Dials a minute, before | After | Unready samples of clients, before | After |
| --- | --- | --- | --- | --- |
| 15 s | 3,438 | 7,657 | 13% | 7% |
| 60 s | 3,088 | 2,096 | 15% | 8% |

Naming the outside peers in `sources` avoids the searches.

**Cost.** A fast chain has more dials than before, as the table shows. With a long list that yields no majority, each block waits up to 8 s for its search.

**Tests,** in `majority`: `searches_that_gain_no_majority_keep_no_slots`, and the expected failure `node_without_a_majority_stops_redialing_its_list`.

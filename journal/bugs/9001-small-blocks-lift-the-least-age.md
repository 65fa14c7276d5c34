# 9001: small blocks cut the wait for a majority to 4 s

**Found by** the model tester of the core, on real processes.

**Symptom.** With `max_body_length = 4000` and `confirmation_depth = 100`, a synced node committed the fork of one listed liar of three, 6.9 s into a restart of the honest peers.

**Cause.** The fix of [7001](7001-open-claim-shortens-the-majority-wait.md) shortened the least age by the share of the 20 s that the uncommitted headers could need beside one largest body. With small bodies or many headers, that share is nearly all.

**Fix.** The least age is 18 s on every chain. Measuring how long the headers really took is no option, because the liar sets that time.

**Cost.** On a synced node without a majority, the gap exceeds 30 s if the only honest peer needs over 12 s for the headers that make a block committable. Safety wins.

**Test.** `majority::many_headers_do_not_shorten_the_wait_of_a_synced_node`.

# 2120: a lighter fork was committed beside a slower mirror (open at 3 s)

**Symptom.** A fast mirror or peer had a lighter fork, and the heavier chain was on a web server that delayed each response by 0.3 to 3 s. The node committed the fork.

**Cause.** The slow mirror matched each locator by a binary search of serial reads, which the hold counts as silence.
That search also used up the time for a skeleton's reads, so the skeleton had only one hash.

**Fix.** `Index::find_match` reads the entries of a locator concurrently, and the time for a skeleton starts after the match. The rules of the hold are unchanged.

| Delay of each response | Committed chain, in one run each |
| --- | --- |
| 0.3, 1 or 2 s | The heavier one |
| 1 s, with the fork on a peer, or with 2,000 blocks instead of 200 | The heavier one |
| 3 s | The fork, 17 s after the start |

**What remains.** At 3 s, the manifest, the tail and the rounds of the search for the fork together outlast the hold. The node then also reports `mirror_end`,
because `find_mirror_end` leaves out a mirror that has proved no header for 8 s, even if its reads complete.
A `memory_budget` that allows few concurrent reads makes the search take more rounds.

**Test.** `slow_mirror_holds_the_lighter_fork_of_a_fast_one`.

# 2120: a lighter fork was committed beside a slower mirror

**Symptom.** A fast mirror or peer had a lighter fork, and the heavier chain was on a web server that delayed each response by 0.3 to 3 s. The node committed the fork.
It then also reported `mirror_end`, so `--exit-at-tip` exited with 0.

**Cause.** A peer searches its own index within one round trip. For a mirror the node does that search, in several round trips that the core could not see.
The hold, the timeout of a request and the end of a restore all took them for silence.

**First fix.** The entries of a locator were read concurrently. That covered 2 s. At 3 s the fork was committed after 17 s: two reads to connect, and then 11 s of apparent silence.

**Second fix.** The rules and the deadline of the hold are unchanged.

| Change | Effect |
| --- | --- |
| `Event::MirrorSearched` reports the duration of each answered read of a search | It is deducted from the silence of the challenge and of the restore, and the request gets the long timeout |
| The tail is checked beside the skeleton | The mirror connects after one read. With two, a latency of 4 s counted as unreachable |
| A header request reads the span around the fork, and matches the locator in it | One round trip instead of two |
| The last header of a reply is cached | The next request needs no search |
| A slow mirror ends the search for a skeleton's base once the first hashes cover the candidates | One round trip less up to 32,768 blocks, and about two less with 4 concurrent reads |
| A restore waits 20 s for a heavier claim, plus up to 120 s of answered reads | No `mirror_end` on the fork in any trial below |

A second mirror had the fork, with 20 blocks less work. Each cell is one run, and gives when the node had all headers of the heavier chain, or else committed the fork.
The native peer was behind a proxy with the same delay.

| Blocks, and the fork's height | Delay | Native peer | Mirror, 2 GB budget | Mirror, 64 MiB budget |
| --- | --- | --- | --- | --- |
| 200, at 94 | 1 s | 4 s | 4 s | 4 s |
| | 3 s | 12 s | 12 s | 12 s |
| | 5 s | 20 s | 20 s | 20 s |
| | 8 s | **Fork** | **Fork** | **Fork** |
| 20,000, at 19,800 | 3 s | 12 s | 12 s | 15 s |
| | 5 s | 20 s | 20 s | 25 s |
| 20,000, at 9,400 | 1 s | 5 s | 5 s | 12 s |
| | 3 s | 21 s | 18 and 21 s | 36 s twice, and the **fork** once |
| | 5 or 8 s | **Fork** | **Fork** | **Fork** |
| 200,000, at 198,000 | 3 s | 15 s | 24 s | |

Each commit of the fork came at the hold's deadline. The node then stalled with `header_unavailable`, and with `deep_fork` once it had the heavier chain.

**Wrong guess.** Counting completed reads was not enough at 8 s. The request timed out after 6 s and cancelled its reads, so none completed, and a restore ended on the fork after 67 s.
A mirror whose manifest took over 2 s now gets the long timeout from the start of each header request.

**What remains** is [216](216-late-honest-peer.md): a proof that has shown too little at the deadline loses. A mirror reaches that limit at a somewhat lower latency than a peer
if its chain is long, its fork is in a catalog or the budget is small; [the reference](../../docs/reference/mirrors.md#what-a-mirror-is-trusted-with) counts the round trips.
A mirror that needs over 10 s for its manifest counts as unreachable, like a peer without a handshake.

**Tests.** `slow_mirror_holds_the_lighter_fork_of_a_fast_one`, `mirror_with_a_latency_of_seconds_holds_the_lighter_fork_of_a_fast_one`, `heavier_claim_that_a_mirror_never_proves_costs_only_time`.

**Third fix.** A restore promises no progress, so it needs no deadline. It commits nothing above the blocks that it shares with a mirror whose heavier claim is still advancing: 20 s for each new header, plus the answered reads.
A mirror that drips can therefore stall a restore with `header_unavailable` until it is removed. Beside peers the deadline stays. The test is `restore_waits_beyond_the_deadline_for_a_heavier_mirror_that_answers`.

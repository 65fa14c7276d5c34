# Readiness as a lease

## Problem

A follower judged heartbeats by their dates, and a date cannot separate a delay from a clock offset
([303](bugs/303-ready-without-a-quorum.md)) or a recording from a skew. Two fixes had added an estimate of each key's least delay, a drift
rate and a rule for the first heartbeat. The timers also ran on the core's clock, which stops while the process is paused.

## Design

A signer signs its latest heartbeat together with a nonce, and the answer counts for 30 s from the creation of that nonce.
A node's nonce is the root of a hash tree over a keyed hash of its time and the unanswered nonce of each peer. It goes to the peer that
delivered the signer's last answer. The answer returns along the same connections, and each relay prepends its part of the path.

| Rule | Without it |
| --- | --- |
| A peer's nonce stays in every tree until it is answered | A liar answers only some trees, which satisfies the relay and starves the nodes behind it |
| A path of over 64 hashes ends no search | A liar pads the path to the limit of 128, with the same effect |
| A search asks an eighth of the peers at a time | 100 peers answer for 16 signers at once: about 640 kB by calculation |
| The answer's heartbeat is inserted at once, and the commits in a quorum's answers are due | A liar relays the answers and delays the heartbeats |
| A forward step of the wall clock counts as elapsed time | The monotonic clock may stop while a machine is suspended |

## Options

Only the last was built. The other figures are calculated.

| Option | Why not |
| --- | --- |
| Flood each nonce, and sign lists | 1,000 nonces every 5 s are 6.4 kB/s on each connection, each way, and a liar can fill any bounded list |
| Hash trees, with each answer flooded | It needs no routes, but takes 120 kB/s at a node with 50 peers and 16 signers |
| Signers sign every 5 s, and answers follow subscriptions | Least traffic, but a node that starts waits about 4 s, or needs an urgent flag that any peer can set |
| One nonce calibrates the signer's monotonic clock | It depends on the rate of another machine's clock, also across a suspension |
| Requests along routes, batched every 0.5 s | Kept |

## Measurements

[Performance](../docs/performance.md#leases) has the traffic of 1,000 followers. The first version kept a peer waiting until its *latest* nonce was answered,
although that nonce may have been for another signer. With 4 peers a node it took 2,062 B/s on average and at most 9,995 B/s. Ending the wait
with the first tree after the request gave 857 and 3,119 B/s.

With a third of 1,000 followers withholding, selecting, padding or flooding, the oldest lease was 16.1 s old. Behind 200 liars and one honest path it was 14.5 s.
A line of 30 relays that all start at once took 32.7 s to its first leases, and one of 20 took 20.6 s, because each level needs a whole round trip before the next has a route.

On real processes, one run each:

| Case | 0.4.0 | With the lease |
| --- | --- | --- |
| The only relay delivers at a quarter of real time, and the follower's clock is 50 s slow | Ready on heartbeats up to 89 s old | 28 s |
| The follower is paused for 35 s, and its signers stop meanwhile | Ready for 20 s after it resumes | Never |

Three signers and eight followers of 0.4.0, four hops deep, were upgraded outward from the signers. Each node was ready within 0.3 s of its start,
no other was ever unready, and the longest commit gap was 0.7 s. On overloaded cores those times were 3.2 s and 3.4 s.

## Costs

- An earlier limit of 29 s had made a follower unready more often when each heartbeat waited 19.5 s behind a large body. The lease may do the same on such a link. That was not measured.
- A follower behind only nodes of 0.4.0 commits, but is not ready. A signer reports no `clock_skew` until another signer is upgraded.
- The first version ended a key's lease when a later heartbeat named a lower commit than its answer. A thief's answer then cancelled the owner's heartbeats, and the audit's `unsigned_fork` failed.
  The comparison is now with the quorum. A sole relay with a stolen key could then hide commits ([701](bugs/701-clock-step-hides-an-answer.md)).
- The 21 s without a heartbeat stay, since the stall must follow a lost quorum within 30 s, and signers judge each other without leases.

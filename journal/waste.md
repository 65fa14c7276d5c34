# Charging every byte to someone

At `0248ade` each connection had a token bucket of 2 MB/s for unrequested input, and each peer a failure count that any
delivery reset. Neither knew the link's rate, and the bucket was full again after a reconnect. Sixteen liars that picked one
cheap strategy took a third of a 100 Mbit/s link, and thirty flooders stopped all commits
(`search --workload hostile` 880155, 880206, 880290).

Figures are from the simulator unless they say otherwise. The scenarios are in `scenarios/waste/`.

## Pause or disconnect

| Option | Result |
| --- | --- |
| Stop reading until the coordinator grants more input | Designed, not built. The link is used by what a peer sends, not by what the node reads: each paused connection still fills a socket buffer, which for 155 connections is 14 s of 11 Mbit/s. It also needs a grant for every few kilobytes |
| Disconnect after 40 kB, and refuse the peer until it has repaid | Kept. On processes, 16 flooders with 6 inbound connections each sent 4.5 MB in 73 s. The three seeds have gaps of 4, 12 and 6 s |

A client that fetches tiny blocks is over any limit for as long as it syncs, and must not be disconnected. So its requests are a kind
of their own, which only delays its replies, and only while the node downloads.

The design allows all peers 2% of the link. Liars always spend all that is offered, and 2% on top of a start of 1% is the whole margin
to 0.97. The pool is therefore 0.5%. The 1% of its own deliveries goes only to a peer that delivers.

## Wasted replies

A reply is requested, so the remedy is to stop asking. That needs no disconnect, and the head run's fan-out still reaches a debtor,
which keeps the progress promise independent of the accounts.

| Step, each on top of the last | Scenario | Before | After |
| --- | --- | --- | --- |
| A debtor gets no ordinary request | `break_off_bitcoin`, `break_off_native` | 0.54, 0.78 | 0.95, 0.97 |
| A withheld reply is charged at its length | `late_reply`, three seeds | 0.953 to 0.964 | 0.967 to 0.985 |
| Known or rejected headers are charged, and a debtor's headers wait | `repeat_headers_bitcoin` | 0.85 | 0.98 |
| Lateness lasts until the reply ends, instead of being judged at the cancel | `pulse` | 0.938 | 0.977 |
| A late reply that wins pays for the copy that loses | `pulse` | 0.977 | 0.984 |

The last bytes before a disconnect are never reported, and a reset discards them unread, so a disconnect costs the whole first reply.

Each liar can always waste one body before anything is known about it. With sixteen liars, 1 MB bodies and a chain of 875 MB that is
1.8%. Trying proven peers first does not help, because a liar can deliver any number of bodies first.

## When waste costs nothing

A peer that restarts looks like one that breaks off. It must be used again at once if the link has room.

| Debts are repaid by | Restarting peers that limit the rate (`single` 1088; 0.856 without debts) | 3 `late-reply` among 6 honest peers (`operator` 15; 0.834 without) |
| --- | --- | --- |
| What the rate lacks of its recent peak | 0.69 to 0.72 | 0.985 |
| The whole rate, while the congestion controller has not found the link full | 0.856 | 0.919 |
| Nothing, but they count only on a link that is known full | 0.856 | 0.814 |
| The first; and the second with 12 or more senders, else 2% of the rate | 0.856 | 0.964 |
| The first on a link that is known full. Otherwise 1% of the rate, or all once it is 3% below a peak that decays in 200 s | 0.859 | 0.988 |

I expected the peak alone to do. But many small peers drop out one at a time, and the peak decays with them. The controller alone fails
the other way: with few peers it cannot add transfers, so it never finds the link full. I then trusted it with 12 or more senders.
A run on processes showed that wrong: with 100 kB bodies it used all 50 peers, and reported the peers as the limit of a full link for the
whole sync. The last row is kept. Its measurement includes later scheduler changes, with which the row before it gives 0.986.
Its cost: after a link slows for good, and until the controller finds it full, debts are forgiven for minutes.

Charging withheld replies on any link was wrong too. A useful peer that skips a few bodies stayed in debt while the link idled
(94 s instead of 61 s), and two simulator tests failed. They are now charged only on a full link. This is also why the scheduler's
failure counts remain: a silent peer costs time and memory on any link, and bytes do not measure that.

## Zstandard frames

The output's length does not bound the decoder's work. A 15-byte block can define a Huffman table of 2,048 entries and produce nothing,
and a liar fills the quarter that compression saves with those: about 5 ms for each megabyte.

| Option | Result |
| --- | --- |
| Time each frame | Not built. A slow machine, or the first touch of a page, would put honest peers in debt |
| Ban above a block count | Not built. Protocol 1 allows any frame |
| Count the blocks, and charge those beyond one for 16 KiB | Kept. On processes with 4 GB of real transactions, the liars sent 0.12 GB instead of 1.74 GB, and the node took 15 CPU seconds instead of 24 |

A busy node withdraws its acceptance of frames, but `0248ade` still took them. That is now a violation.

## Allowances on a very slow link

120 peers within their 2 kB/s exceed a link of 80 kB/s. The node cannot tell that from the same traffic on an idle fast link, except
that its next block arrives slowly meanwhile. Only then does it void the allowance of strangers that send no reply. The first commit
came after 23 to 24 s instead of 29 s or never. A first backoff of 16 s instead of 1 s passed more seeds, and was rejected: a liar can cause
the condition, and would then keep an honest peer away.

It is not enough when the honest peer needs five sixths of 67 kB/s. Each redial costs a handshake and a header request, and 120 first header requests
alone take that link 27 s.

## The checker

`idle_link` must hold for every existing scenario, on a loaded machine too, so it is coarse: a tenth of the supply, over 30 s, which a hold
does not reach. It finds a collapse that commits steadily. Smaller losses show in `efficiency`.

## On processes

Efficiency at `0248ade` and at `8af3ead`, run alternately on seeds 1 to 3, with all scenarios at once on 32 cores. No run had a violation, and the longest gap
at `8af3ead` was 5.4 s. The link is 100 Mbit/s unless the name says otherwise.

| Scenario | Before | After |
| --- | --- | --- |
| No liars, Bitcoin and native | 0.954 to 0.978 | 0.976 to 0.980 |
| `flood_bitcoin_1gbit` | 0.625 to 0.712 | 0.986 to 0.988 |
| `flood_bitcoin_100mbit` | 0.472 to 0.494 | 0.969 to 0.976 |
| `spam` | 0.679 to 0.680 | 0.976 to 0.981 |
| `announce_100mbit` | 0.632 to 0.653 | 0.977 to 0.981 |
| `announce_1gbit` | 0.931 to 0.964 | 0.986 to 0.988 |
| `break_off_native` | 0.798 to 0.818 | 0.974 to 0.977 |
| `break_off_bitcoin` | 0.619 to 0.681 | 0.946 to 0.964 |
| `break_off_stall` | 0.902 to 0.911 | 0.939 to 0.964 |
| `late_reply` | 0.931 to 0.961 | 0.973 to 0.982 |
| `pulse`, at 1 Gbit/s | 0.977 to 0.979 | 0.988 to 0.990 |
| `repeat_headers_bitcoin` | 0.844 to 0.847 | 0.982 to 0.983 |
| `repeat_headers_native` | 0.943 to 0.955 | 0.944 to 0.956 |

Whole bodies broken off miss 0.97 by the 1.8% of first offences, on top of the 2.2% that the start and the end cost without liars. The same holds for
liars that break off only after 30 honest seconds, from inbound connections, by `truncate`, or by restarting every 2 s. The lowest values, and the
last row, came from the rule of 12 senders.

## The worst operator workloads

At `976faf6`, 1,000 `operator` seeds had a median of 0.994, but eleven were below 0.95, all on the Bitcoin protocol. Simulator:

| Seed or scenario | Cause | Rule | Before | After |
| --- | --- | --- | --- | --- |
| 7100154 | The first locators were on a liar's fork, so 39 honest peers replied from genesis and fell into debt | A first reply is no waste | 0.921 | 0.996 |
| 7100257, 7100530, 7100797 | After a step in lengths, leftover empty blocks lowered the mean again, and 950 long bodies were queued at each peer | The window models the step (`lengths.rs`) | 0.80 to 0.90 | 0.99 |
| 7300473 | My first model took every block above the last short one for long | The lower half of the unknown range counts as short | 0.851 | 0.990 |
| 7100507, 7100524 | A header request behind cancelled bodies kept its peer a challenger, which was never closed | It may be closed below the last checkpoint | 0.917, 0.933 | 0.959, 0.979 |
| 7100054 | At 15 Gbit/s, late replies idled the link, and the idle link forgave them | No forgiveness while the quota or memory is the limit | 0.776 | 0.879 |
| The same | Written bodies counted twice against the quota, which left a window of 0.5 s | They count once, against two thirds | 0.879 | 0.949 |
| 7100818 | A late body cost its sender 0.5 MB, and the node a second | The sender pays for the idle link | 0.849 | 0.937 |
| Sixteen forks with 95% of the work | Their headers were free after the hold | They are charged | 0.69 | 0.87 |
| `header_forgers`, seed 1 | While a forger led, only one honest peer fetched headers ahead | That limit applies only against an anchored chain | 0.810 | 0.939 |
| `repeat_headers_native` | Each failed claim was retried with 1,024 headers | With 64, while in debt | 0.968 | 0.970 |

The tail of a run at 100 Mbit/s was 0.5 to 1.5 s, because peers that need 5 s for a body took one until the end. Mean of eight seeds:

| Rule | `break_off_bitcoin` | `break_off_stall` |
| --- | --- | --- |
| Before | 0.968 | 0.957 |
| A drain ends when it loses a third of the rate | 0.968 | 0.960 |
| And a margin of 1.5 for the last bodies on a full link | 0.971 | 0.967 |
| Or a margin of 2 (kept) | 0.974 | 0.967 |

A margin of 1.5 on a link that is not known to be full gained 0.001 there, and took `slow_peers` from 0.966 to 0.954.

What remains is a fixed cost of each start, which a chain of 65 s shows and a long one does not:

- A hold lets sixteen forks use the link for 24 s, and a forger's headers must be fetched until they end.
- 200,000 empty Bitcoin blocks take 3 to 5 s of round trips, at 944 requests for each peer. The bound counts only their bytes.
- Each liar wastes one body before it is known.

The guess between the last short and the first long body broke `idle_link` on one of 1,000 fresh seeds (9300309). A slow peer got 260 long
bodies as short ones, and its queue kept those lengths, so it never looked deep. The queues are now updated when the step moves: 0.975.

## Accounting for the lost time

At `4060cb1`, three of 1,000 fresh `operator` seeds were below 0.952, and three rows missed 0.97, with no known cause. `run` now divides the lost time
by what the link carried. That took one run to tell an idle start from a steady leak, which the efficiency alone never did.

| Row, simulator | Extra headers, s | Extra bodies, s | Idle, s |
| --- | --- | --- | --- |
| `break_off_bitcoin` | 0.01 | 1.38 | 0.38 |
| `break_off_stall` | 0.01 | 1.43 | 0.79 |
| `repeat_headers_native` | 1.56 | 0.05 | 0.30 |
| `header_forgers` | 2.21 | 0.05 | 1.19 |
| `header_fork_hold` | 9.04 | 0.04 | 0.35 |

Each change by itself:

| Seed or row | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| 24000602 | A reply that resumed after its timeout counted its earlier bytes again. The rate seemed 20% above the link, so the link looked idle ever after, and each debt was forgiven | The link remembers those bytes | 0.954 | 0.993 |
| 24000804, 24000933 | A debtor's last deliveries were deducted from the rate, which then looked 3% below its peak | That meter is gone | 0.952, 0.963 | 0.969, 0.979 |
| 24000603 | On the Bitcoin protocol a flooder is closed before its claim is resolved. It was then a challenger, and was dialed every 0.4 s for 24 s | The backoff applies from its second flood | 0.972 | 0.988 |
| 24000434 | The nearest peers dripped headers, and took every turn of the fan-out for 2.5 s | Dial order, and one wait for all before the first batch | 0.951 | 0.979 |
| 24010570, 24010772 | After a step in the lengths, 30 connections were closed at once, each with most of a body | A needed reply is finished first | 0.944, 0.972 | 0.966, 0.991 |
| `repeat_headers_native` | Each repaid debt bought a whole credit of requests | They stay small until one brings useful headers | 0.971 | 0.981 |
| `break_off_stall`, `break_off_bitcoin`, `spam` | The last bodies went to peers that the link had made look as fast as the fastest | See below | 0.967, 0.974, 0.979 | 0.975, 0.978, 0.985 |

The tail, as idle seconds of the whole run, mean of eight seeds:

| Who gets a run that cannot arrive before the link runs out of work | `break_off_bitcoin` | `break_off_stall` |
| --- | --- | --- |
| Any peer that is about as early as the best (before) | 0.46 | 0.97 |
| The same without the slack of 0.3 s | 0.53 | 1.13 |
| A peer without which the others would finish later, by their offers | 1.18 | 1.51 |
| Both conditions, with each offer scaled by the cube of its peer's part of a share | 0.37 | 0.52 |
| Both, by the measured rates, with the faster peers only (kept) | 0.17 | 0.41 |

I expected exact list scheduling to win. But a full link gives every peer that has reached its share the same offer, and only the fastest of them speed
up as transfers end. The small differences of their measured rates are the only evidence. On a link that is not full the rule cost `single` 24020032
0.085, because a window at its quota looks like the end of the chain.

Not kept:

| Option | Result |
| --- | --- |
| Forgive debts in proportion to the missing rate | The same gain as removing the debtors' meter, and restarting peers fell from 0.663 to 0.526 (`single` 24020128) |
| Halve the 1% that a link of unknown state forgives | 0.005 better on 24000933, and 0.02 worse on those restarting peers |
| Never close a connection for a deep queue | The mean of 14 chains with a step stayed at 0.968; the kept rule gives 0.973 |
| Expect a new slow start after the step | 0.970 alone, and nothing on top of the kept rule |
| And allow a deep queue the whole staging quota | 0.955 instead of 0.963 on six chains above 8 Gbit/s, since bodies beyond the quota are discarded |
| Share the front's wait with every new peer, not only before the first batch | Bare claims that kept arriving held the first commit for 24 s instead of 4 s |

The simulator then had `break_off_bitcoin` at 0.978, and processes on a loaded machine at 0.954 to 0.958 in four of nine runs: each liar had offended twice.
One dip of a second made the controller forget the link's rate, and with 34 peers it could not find it again. The ledger then forgave at the whole rate. I had
tried keeping that rate in the simulator, which has no such dips, and dropped it for having no effect. It now outlasts any dip, and a link that has once been
full near its peak forgives only what it leaves idle. That replaced the second peak. Eight of eight runs then had 0.975 to 0.978, and 40 `single` seeds with
restarting peers went from a mean of 0.9094 to 0.9088.

On processes, one seed of the main job idled for 3 s at its start. A fork led, and each honest peer was charged for its first 64 headers, which began below that fork.
The exemption of a first reply had required a peer without a pin, but a skeleton sets the pin first. It now applies to the first reply of each connection. In the
simulator, 20 charges of honest peers became none.

What remains:

- 158,000 empty Bitcoin blocks take eight peers at 85 ms 2.8 s, and the step after them 0.9 s of reconnects and slow start. At 19 Gbit/s that is 0.944 (24000541).
- Sixteen first offences of 1 MB are 1.3 s of the 1.6 to 1.8 s that the `break_off` rows still lose.
- The forks of `header_forgers` have 2.0 to 2.4 s of headers, which alone use up the margin to 0.97. The first commit needs the anchor, which is behind 7.2 s of honest
  headers. The link then idles for 0.7 s, while the last segments come from slow peers.
- In `header_fork_hold`, sixteen outbound peers send valid headers toward a heavier claim for the whole hold. An honest peer would look the same.

## Crowding is not flooding

On a crowded link, any kilobyte of announcements from a peer that sent no reply counted as a flood, also within its allowance. An honest relay of heartbeats
was then kept away for 1, 4, 16 and 64 s. Such a close now costs one first flood however often it happens, its backoff ends at 16 s, and the oldest
relay is spared. It must not count as a flood for a second reason: two floods now delay the redial of a challenger.

## A follower among hundreds of liars

One of about 120,000 `follower` seeds with more faults had reported `syncing` for over 30 s, and its number was not recorded. I searched with 300 to 700 addresses in
every seed and a timeout of 11 s instead. The one seed that exceeded it needed 15 to 20 s. A budget of 43 MB allows six copies of a Bitcoin run at once, so 540 liars
were asked in turn. When the honest peer's turn came, the next liar spoke the Bitcoin protocol, and the run was split for it. That cancelled the honest copy, and its
peer went to the end of the line. A cancelled copy now keeps its turn. The turns themselves still take up to the 30 s of a commit gap, for each run that only one peer has.

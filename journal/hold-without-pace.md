# A hold without a pace, and headers ahead of the clock

## Problem

In 0.2.0 a challenger kept its hold only while its proof was "on pace". The estimate had seven special cases
([forgers.md](forgers.md)), and a lighter fork that passed the work rule was still committed:

| Situation | Cause |
| --- | --- |
| 36,000 honest headers of work 1, then 4,000 of work 1,000 | Work says nothing about the remaining bytes. Forged after 4 s of a 12 s proof |
| A liar supplies most of the honest branch, then switches to the fork | The honest peer was credited only with its own share. 15 of 18 runs on processes, with the switch after 4 to 4.6 s |
| The honest peer reconnects after 1.7 s | The backoff had reached 1.6 s, or a spare address had its slot. The tests had been given signers |
| The clock is 420 s slow | The honest chain was cut off at the clock, which made it the lighter one |

## The hold

A challenge is now a height and an expiry time, kept by address. The estimate, its excuses and its counters are gone.

| Question | Options | Choice |
| --- | --- | --- |
| Does a reconnect end a silence? | No: a liar that only reconnects would cost 3 s. But an honest peer that returns after a long outage must get its hold | Yes. Such a liar delays the first commit to the deadline |
| What restores an exhausted peer? | Any verified claim was the first form. A liar then claimed the known tip for free, and held again | Its chain must reach the claim that it held with |
| When does the deadline start? | At the last commit, with idle time excluded: a dripper kept the gap open, so a late honest proof got 4 s, and a search before the first handshake made a gap of 31.8 s. At the first held block: 20 s of headers and 21 s of hold exceed 30 s | At the last commit, or when a peer that has the held blocks began its claim, if that is later. The idle timer went |
| A rejected branch | A new deadline: 48 s with one invalid fork, 72 s with two | 4 s more, once in a gap. Lighter chains are fetched after 2 s of waiting |
| Restarts | A new deadline at each start: with a kill every 3 s and a liar that sends two headers a second, the audit never committed. One stored deadline would release the fork while each restart drops the honest proof | Each address is charged its held time, less 20 s for each whole proof's worth of headers. At 16 s it holds no more, but only after a restart |
| Addresses without a slot | Not waiting for them forged 4 of 4 runs with 201 addresses | All are dialed once while blocks are held |

The wait for a block below three quarters of the work rate stays. It reads the chain, not a peer.

### Throttling of sparse branches

The throttle halved a sparse honest proof while a dense fork stayed below the anchor. Exempting every challenger broke
promise 4 in `cheap_header_flood`: no commit in 30 s, against 8.7 s. On a full link the two cases cannot be told apart.
A challenger is now exempt if its claimed headers fit in 20 s at twice its rate, and before the anchor only after its first 6 s.
That scenario commits at the deadline, 24.0 s, and ends after 24.0 s instead of 22.6 s. Liars that size their claims to
their share of the link can use it for one hold.

### What the sweeps found

Seeds are of `forks` or `outages`. The first 300,000 seeds had 27 failures, 10 of them forged commits.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 3004470, 3031129 | The pace | None further |
| 3011587 | The honest peer led for a while and was asked for bodies, which took 6 s. The fork then won, and one corrupt record dropped the whole honest suffix of the main log at 16.7 s | No bodies from a challenger while blocks are held. A voided proof restarts the deadline |
| 3031506, 5000649 | A corrupt record dropped the honest spool at 14.5 s, because only the leading one was repaired | A challenger's spool is repaired |
| 2007050 | An invalid branch was held to the deadline. Its rejection dropped the discarded honest headers, and the next fork was released at once | That restarts the deadline |
| 5000106, 5011384 | The honest claim was lighter than an invalid best chain when its peer went down | A lighter claim outlives its connection too, and a rejection opens a round of dials |
| 6013368, 6022332, 6038937, 6050281 and five more | A new anchor or a truncation forgot the heavier chain, often while its peer was away | Both restart the deadline and the dials |
| 6041281 | The honest peer was evicted in the pass of its handshake | A new connection is kept until its claim is judged |
| 6018378, 6068178 and four more: gaps | My first fix for corruption restarted the deadline for any challenger, a dripping liar included | A blocked reply waits for the repair, and a peer that was asked for the record earns nothing |

A later sweep of 300,000 seeds, from 8,000,000, had 13 failures, 9 of them forged commits.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 8005539, 8034543, 8071037 | The honest connection closed before the first pass had recorded its claim | The handshake records it |
| 8060346, 8071445, 8084074 | The node was paused for all the time between two outages of the honest peer. Its clock stops in a pause, so they became one silence of over 3 s | A pause restarts the silences and the round of dials. A delay of 150 to 500 ms, which the clock counts, is deducted from them: the sweep had not found that case, but a directed test forged at once |
| 8053258, 8085761, 8097806 | A faster peer had filled the honest spool above the honest pin. A corrupt record there was no part of the proof, so it was not repaired, and the whole spool was dropped | The spool is cut below the record |
| 8095076: gap | An invalid block dropped every branch with discarded headers, which restarted the deadline | A branch stays if a stored header or its first hash shows that it lacks the block |
| `quarter-rate` 8075098: gap | A peer still had its turn from an earlier repair, so its corrupt spool counted as a voided proof | Only a current challenger's counts |
| `quarter-rate` 8012545: gap | On an idle link, the only honest peer was closed to free the link before it had sent a byte, at every reconnect | A peer that has sent nothing is not closed for that |

The next 360,000 seeds, from 10,000,000, included 40,000 of `mixed` and 20,000 of `third-rate`. Three failed.

| Seed | Cause | Fix |
| --- | --- | --- |
| 10091378 | The clock was so slow that no chain was anchored. A reorg moved the honest pin off its discarded branch, which was then removed. The clock was corrected at 23 s, which left 4 s for a new proof | The heaviest future chain is kept without a best chain too |
| `mixed` 10050183: gap | The head run's request was cancelled for being deep in the queue of a Bitcoin peer, whose connection was kept for its challenge. It was requested again at once, and sent 125 times | The head run is not trimmed |
| `mixed` 10051722: pruning | The first released header was corrupt at a restart, so the store looked empty to an executor at height 2. The node fetched those bodies again | Such a store is not empty |

The next 300,000, from 14,000,000, had two failures. 8,000 seeds of `mixed` had one more that was no fault of the hold: the relay cache did not
count the bodies that followed its last entry.

| Seed | Cause | Fix |
| --- | --- | --- |
| 14045128 | The honest peer went down before any chain was anchored, and a spare address took its slot. Challengers are dialed beyond the slots only from the anchor on, or no search could replace them | The anchor opens a round of dials if a disconnect has left a claim open |
| 14052352: gap | A spool record of a replaced branch was corrupt. Dripping Bitcoin peers were pinned above it and could not be asked for it in mid-reply, so the deadline started again | None. An honest peer in a long reply looks the same. Waiting for the reply would block other replies behind the repair, up to the deadline. [Charges](#charges-for-a-second-deadline) fixed it later |

100,000 seeds of each of the three profiles, from 16,000,000, then had no failure. Of 10,000 of `mixed`, 16004268 had a gap: clearing the invalid
blocks restarted every claim, which voided a header reply of 14 s. Only refused claims start again now.

The next 300,000, from 17,000,000, had one forged commit, `outages` 17078054. Both chains had discarded headers ahead of the clock. The clock reached
the fork's first, which made it a placeholder and removed the honest branch as a possible copy. The honest claim was opened only in the next pass, after
the limit had risen. A branch with other stored headers now stays, and a dropped proof holds blocks in the same pass.

The sweep from 19,000,000 had two failures in 300,000 seeds. In `forks` 19001366, a liar ended the round of dials by disconnecting, because the
round was derived from the live connections. Its start is stored now. `outages` 19045203 had a gap, for which see below.

I guessed that these faults need several complications at once, and added the `compound` profile to find them faster. It found no forged commit
in 146,000 seeds, and one stall: in 30243999 a second placeholder's headers were discarded again, and never requested a third time. A reader who
wrote directed cases found two forged commits in minutes. Both lay outside what any profile draws.

At `5d97a8d`, 100,000 seeds from 32,000,000 of each of `forks`, `outages`, `quarter-rate` and `signers` had no failure.

### Charges for a second deadline

| Option | Result |
| --- | --- |
| A voided proof gives every challenger a new deadline | Gaps over 30 s in `forks` 14052352 and `outages` 19045203, each with a dripping liar |
| Treat the corrupt records as discarded, and keep their work | Not built. A pin in their midst has no context to continue from |
| Apply the charges of a restart to a voided proof too | Both seeds pass. But the charges themselves forged: a distant honest peer paid for its handshake and its first round trips in each process. With a restart every 3 s it had no hold after 37 restarts at 250 ms, and after 10 at 800 ms |
| No charges at all | Safe, and 100 lines less. A node that is killed every 3 s beside a dripping liar never commits |
| Free round trips: a completed handshake costs nothing, nor do eight round trips under each deadline, and headers count double | **Chosen.** 100 restarts at 100 to 1,200 ms keep the hold. A liar with a long round trip keeps its own, and safety wins |

A peer whose claim is outweighed is no longer charged either. An honest one waits like that behind a branch that has yet to fail execution.

### A shared downlink

No profile made the node's own link the limit of a proof. With 16 liars on distinct forks that each claim more work, the honest peer gets a
seventeenth of it. A proof that takes 3 s alone then misses the deadline, and a dense fork that was complete early is committed at 28.8 s.

| Option | Result |
| --- | --- |
| Count the deadline in each challenger's share of the link | Not built. Liars with endless cheap headers would then stop all commits, which `cheap_header_flood` forbids |
| Serve one challenger at a time | Not built. 24 s are eight proofs of 3 s, and the honest one may be the seventeenth |
| Limit sparse branches to a quarter of the download rate while a denser one arrives | Written, not run. Their fixed 500 kB/s matter only on links below 8 Mbit/s, and one dense dripper would stop a sparse honest proof |
| State it as a known failure | **Chosen** |

### A late honest peer

A forger sends its fork for 23 s, and the honest peer is first reachable at 10 s. With a proof of 10 s it wins; with one of 17 s the
fork is committed at 27.3 s. Up to the deadline, the node sees the same when the slow peer is honest and the late one is a liar that never finishes.

| Option | Result |
| --- | --- |
| A new deadline for each late claim | Not built. One late liar makes a gap of over 40 s, against promise 4 |
| The same only if the held chain took over 24 s, since its peer is then not adequately fast | Not built. Liars that fill the link slow an adequate peer as much, and a forger would send in 23 s |
| One deadline, and the case stated as a known failure | **Chosen.** Slowness gains a forger nothing: with the honest peer away, a fast one is committed sooner |

## Headers ahead of the clock

| Option | Result |
| --- | --- |
| Verify them in passing, and remember only their work | Not built. It needs a second way to request, continue and share headers |
| Link them in spools, and let fork choice see each branch up to the first of them | **Chosen.** Scheduling is unchanged, and the limit stops at the fork of the chain that is heaviest with them |

They get no part of the winning branch's unlimited quota. Discarded ones keep only their latest timestamp, and wait for it together.
One such header first outweighed five peers at a tip that was itself dated ahead, and blamed the clock. That now takes 16 blocks' worth of work.

## Header sync

| Change | Alone |
| --- | --- |
| No least rate for a lookahead segment. It was a third of the fastest peer's, and the fastest were liars | `header_forgers`: first commit after 6.1 to 6.9 s, instead of 21 s to never. A third of the median gave the same, so the rule went |
| Pins follow the tree on three chains and the new tips, and sibling branches keep their first hash | Reads grow with the forks, not with their square. The first half alone still left 12 times the reads for 4 times the forks |
| A budget of 8,000,000 scanned heights a second for each client | A table by hash needs memory that grows with the chain, or a random write for each header. Filters for each chunk still scan most of it for a locator of 101 hashes |

`header_forgers` reaches an efficiency of 0.87 to 0.92 on a bound of 36 s. The fork's own headers cost 1.5 s. Until the honest branch
leads, peers that were measured as slow take no whole segment of it, so one peer fetches it for 3 s.

Simulated `main_1gbit`, seeds 1 to 5: 78.6, 77.9, 81.3, 81.3 and 81.2 s, against 78.8, 77.9, 81.6, 81.3 and 81.5 s in 0.2.0.

## Open

- An honest peer that connects late in a gap gets only the rest of it, and one among many liars only its part of the link.
- A liar that withdraws its claim before 20 s gets another hold. Gaps stay below 30 s, and a synced node stays synced.
- A liar that is distant or nearly adequate can use the second deadline after a voided proof.

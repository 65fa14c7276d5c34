# Holds on commits

This design ended with 168a85a. [work-rule.md](work-rule.md) has its replacement.

## Problem

Eight bugs had committed a lighter anchored fork while an honest peer was proving the heavier chain. Only 20% of the chaos seeds have such a fork,
and none of those interrupts the honest peer. `chaos --profile forks` makes every seed that race, with outages inside the documented 2 s. Its first
version committed a forged block in 32 of 1,000 seeds, on code that had passed 100,000 mixed seeds without one.

The causes had one thing in common. The hold was recomputed in each pass from the state of one connection, and a single pass without it is irreversible.

## Options

| Option | Result |
| --- | --- |
| Another special case for each seed | Not built. The reset rule already was one, and covered only a proof that had passed the fork |
| Hold for 25 s on any heavier claim | Not built. Every bare claim would delay the first commit by 25 s |
| Keep the evidence in the proof, let the proof outlive its connection, and bound it by a deadline | **Chosen.** Forged commits fell from 32 in 1,000 seeds to 2 in 2,000; the single fixes below removed the rest. The parts of that first step were not measured separately |

## Forged commits

Seeds are of the `forks` profile, on the commit before the fix. The profile gained late starts after the first six rows.

| Found by | Cause | Fix |
| --- | --- | --- |
| 273, 446, 949 | A reset before the first reply, below the fork, or before any chain was anchored. The reconnect then counted as a failed claim | Every open claim outlives its connection, with its pin |
| 536, 698 | A spare address took the slot during the outage | An interrupted proof keeps its slot, and is dialed every 0.1 s |
| 175 | A pause of the node used up the outage | Pauses extend it |
| 765, no fault at all | The next request was left to another peer for one pass, so no reply was in transfer | The proof remembers its last bytes |
| 1220 | Liars claimed the honest tip, and the honest peer waited 1.4 s for their replies | A peer on a fork waits 0.2 s, and waiting is no silence |
| 709 | A corrupt record failed one request | A proof survives one failure |
| 2426, 9209 | Discarded headers moved the honest pin back, which made its claim new or failed it | The claim counts from its last renewal, and that reply is no failure |
| 4018 | A pause timed out the first dials, which ended the round | Such a round runs to its timeout, and those addresses keep their slots |
| Reading; 8411 | The node started without a network, and the near liar was back first | The first outbound connection opens a new round |
| 15585 | The honest dial was sent during the outage, and its failure ended the new round | A round after an outage runs to its timeout |
| 30393, 31391 | A resumed proof still counted as a failed claim, so a second proof after a rejected block had no grace | Resuming undoes that |
| 6445 | Bare claims filled the header share, and a 3.5 s Bitcoin reply expired after 3 s | An outbound Bitcoin proof is exempt; native replies get their round trips |
| Reading | On 100,000 Bitcoin headers the pin stays at genesis during the first reply, so a shallow fork looked hopeless | A longer claim holds while its reply will meet the deadline |
| 22078 | Rotation closed the honest peer while a heavier branch that fails execution was the best one. Letting resolved claims outlive a reset did not help, because the node closed that connection itself | A verdict opens a round of dials with the spare addresses |
| 67150, after 17,000 passing seeds | A reset came 1 ms after a fork met the anchor, before any pass had marked the honest proof as holding | A claim that had nothing to overtake in the last pass outlives its connection |
| 91389, and the next four in 60,000 seeds | One reset during the first handshake ended the round of dials | A failed dial keeps the round open for its 2.5 s. That delays the first commit above a checkpoint whenever an address is down |
| 146642 | A trial ended during the outage, so no slot was free for the interrupted proof | It is dialed regardless of the slots |
| 99529, 102564 | The node cut the best chain itself, after a verdict or for a corrupt record. The honest peer had lost its slot or its grace before | Every local cut clears the failed claims and dials the spare addresses |
| 97529 | With the spool quota exhausted, a liar extended the discarded honest headers beyond its fork. The honest pin was then no tip, and the honest peer had to start again | Pins at a discarded tip move to a copy of the branch before it grows. Evicting cheap spools instead would not help when the honest chain alone exceeds the quota, and was not built |
| 187192, in 40,000 more seeds | Commits below a checkpoint ended the first trial before any chain was anchored, and the slow honest peer was closed | The trial lasts until then |
| 306107, in 110,000 more seeds | The best spool was dropped after a failed repair, when the honest peer had lost its slot | That counts as a local cut too |
| 383591, in 50,000 more seeds | On Bitcoin, the empty reply to a withdrawn poll was taken for the answer to the next request, and resolved the honest claim | The first empty reply after a withdrawal resolves nothing |
| 440904, in 50,000 more seeds | A corrupt record of the liar's branch in the main log failed every honest reply until the deadline | The commit limit does not rise during a header repair, and the deadlines exclude its time. The first alone did not fix the seed |

Seed 363121 was a permanent stall: the winning branch had been discarded, and a branch of equal work made its peer's claim not worth proving.

## Leases

Each sweep of 15,000 to 50,000 seeds still found one more forged commit. In seed 471942 the honest peer had just reconnected, no pass had yet marked it as
holding, and rotation closed it in that pass. That was the fourth bug in which a flag was false for one pass.

| Option | Result |
| --- | --- |
| Set the flag on reconnect | Not built. It fixes the seed and leaves the kind of fault |
| Let the commit limit rise only after 2 s without a hold | Not built. It delays every first commit and every block at the tip by 2 s |
| A lease that evidence only extends, on a clock that stops for local causes | **Chosen.** 471942 and 10,000 fresh seeds passed at the first attempt. On ten scenarios and two seeds, no first commit was more than 0.16 s later |

The lease replaced the flag, two methods that shifted five timestamps for pauses and repairs, and three calls that reopened the claims after particular
cuts. Claims now reopen whenever the best chain has less work than before, which also covers a reload.

The checker now fails as soon as a forged block is within the commit limit. Before, a lapse went unseen if the honest proof ended before the forged body arrived.

| Found by | Cause | Fix |
| --- | --- | --- |
| `reconnecting_bare_claims_cost_one_delay_in_total` | My first lease stopped during every outage, so a liar that closed each connection at once used 0.02 s of it per reconnect | An outage is added to the lease only after new evidence |
| 489789 | A reload withdrew a Bitcoin header request. The peer answered it anyway, and the drained reply looked like 2.2 s of silence | Without a cancel message a request is never withdrawn for a local cause. That also removed the rule about the first empty reply |
| 487964 | A liar with real work at half of the needed pace held the first commit for 18 s after a header sync of 12 s | The tolerance falls from 3 to 1.5 over 10 s. A steady honest proof with 4 s of outages needs 1.4 |
| 438932 | The honest pin stayed on discarded headers that another peer had since supplied, so its bodies were never requested | Such a pin moves to the main log |
| 563649 | A corrupt record of another peer's spool voided a Bitcoin reply of 15 s, and the second one missed the deadline | The reply is linked again once the spool is dropped. If it is lost, the deadline starts again |
| Mixed 5010594 | A bare claim's request waited behind a cancelled body of 118 s, whose bytes extended the lease. Counting that body against the pace would also cut off a slow honest peer | The connection is replaced |
| Mixed 5001856 | After a wipe, the executor was one block above the limit of a chain that had stopped growing, and the node reported `syncing` | It reports an `executor` stall with the remedy |

Counting the deadline from the claim instead of from the anchor would bound the first commit at 28 s. It was rejected: on a chain whose headers take longer
than 25 s, every honest proof would then have expired before the first fork is anchored.

### Outages at the limit

The audit's race on real processes then committed the fork in 43 of 1,280 runs, each time just after an outage of 1.7 to 1.9 s. I had taken 60,000 clean
`forks` seeds for proof of the documented 2 s, but that profile's outages end at 1.1 s, start after 1 s, and have 50 ms or more of round trip as slack.
The `outages` profile draws 1.7 to 2 s, from 0.2 s on, at 1 to 30 ms.

| Found by | Cause | Fix |
| --- | --- | --- |
| The audit | The node's own backoff after `Busy`, and its redial delay, came on top of the 2 s | A lease lasts 2.5 s. Bare claims cost 0.5 s more |
| A directed grid of outages | After an outage in the first 0.2 s, the mean pace was too low to extend the lease | The longest silence does not count against the pace |
| The same, on Bitcoin | A link timeout at 2 s voided a 12 s reply | Header requests time out after 2.5 s |
| 7260 | The node left the honest peer's headers to a liar for 1.5 s, which used up most of the lease | Waiting for a request uses none of it |
| 24692, 40521 | A pause of the node hid the time between two outages | A pause renews each lease |

Three directed tests for 489789 passed with the fix reverted, so the seed is the test.

## Holds that lasted too long

| Found by | Cause | Fix |
| --- | --- | --- |
| Mixed seeds 140765, 473903 | Cheap headers counted as honest ones while in transfer, for 25 s after header sync | They do so only for 25 s after a round of dials. Later, a branch counts at its own work per header, and 8 s without new work end any hold |
| 2891 | Overlapping bare claims kept the node from ever reporting `synced` | Only claims made before it caught up count |
| `empty_blocks.toml` on real processes | A fork liar that changed its claim survived every failed request, and held the fork height for 4 to 14 s | A proof survives at most six failures |

Always counting a branch at its own density would be simpler. It was rejected because an honest chain may begin with cheap headers, and the promise
covers an honest peer of the first round.

In the simulator, the first two groups of fixes left the first commit of `main_1gbit`, `cheap_header_flood`, `fork_above_anchor`, `one_honest_peer`,
`partition` and `late_honest_peer` within 0.16 s of the release. Other changes to the scheduler were in the same build.

## A false deep fork

In seeds 21061 and 23768 the spool quota discarded the honest headers from genesis on. A liar's fork then supplied the same prefix, which was committed up
to a checkpoint. When the honest branch won, it seemed to fork at genesis, and the node stalled for good. Discarded headers are now fetched again before
a fork counts as deep.

## Wrong guesses

- My first resumed proof counted as holding before any pass had checked it. A liar could then have chained reconnects up to the deadline without a byte.
- Two draws of the profile were outside the promises, and were removed. In seed 1885 the only source of a heavier branch withdrew it, which stalls the
  node by design. In seed 10695 a pause and a reset kept the honest peer out of the first round while slots were short.
- Three regression seeds stopped reaching their bugs when the profile changed, and two tests passed with their fix reverted. Directed tests replaced them.

## Open

- An honest peer that gets no slot in a round of dials, or connects after it while a liar is connected, cannot hold blocks that were already within the limit.
- A Bitcoin peer whose heavier chain is not longer gets no allowance for locating the fork.
- A Bitcoin liar can hold the first commit until 25 s after a round of dials, with one slow reply of known headers.
- `headers_min_work` on seed 503 waits 7 s at the fork height, where the code before the lease did not wait. Two liars deliver mined headers within the
  early tolerance, and their last lease then runs out. Seeds 501 and 502 take the same time as before in the simulator.
- Seed 187464 waits over 30 s for its first commit. A liar delivers real work at the pace that would overtake the honest chain, so it cannot be
  told from an honest proof until its deadline.
- In seed 495499, slow Bitcoin replies of known headers held commits for 25 s, then a heavier branch failed execution, and others held them for another 25 s.
  Checking a reply while it arrives would end both holds early. It was not built.

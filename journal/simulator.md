# The simulator, and what it found

## Problem

The promises concern rare orderings: a crash between two syncs, a reply that crosses a cancel, a reorg during a repair. Real processes try a few dozen
of those in a minute. The simulator had to try thousands, replay each exactly, and also run fleets.

## Options

Only the chosen options were built, so the others have estimates, not measurements.

| Question | Options | Choice |
| --- | --- | --- |
| Network | Recompute exact max-min rates at every flow change; simulate packets; advance a fluid in fixed steps | Fixed steps. Exact rates cost a pass over all flows per event, and the coordinator gets a progress event per flow every 20 ms anyway |
| Fairness on both ends | Iterate rates to a fixed point; or fill uplinks, then downlinks, with one fair share of buffer between them | The buffer. It is always feasible, needs one pass, and tests put it within 20 ms of the max-min finish times |
| Threads | One event queue; or hosts that share nothing within a step | Hosts in parallel from 24 nodes up. A test compares 1 and 3 threads |
| Bitcoin | Hide fields of native messages; or use the real codec | The real codec, with the header standing in for the block. Matching replies without ids is where that protocol is hard |
| Faults | All kinds in every seed; or a random subset | A subset, so that some seeds repeat one fault often. Several repair bugs needed three or more corrupt headers |

In a fleet, most CPU time is the coordinator's scheduling pass, not the model. A profile of 300 nodes had 26% in `assign_runs` and under 4% in the
network. The step is therefore 20 ms above 100 nodes.

## Bugs in the coordinator

The first 2,000 seeds failed 74 times, 21 of them through a wrong checker. A seed reproduces its bug only on the commit before the fix.

| # | Found by | Effect | Cause and fix |
| --- | --- | --- | --- |
| 1 | seed 1793 | **Forged commit** | Work counted only when a reply was complete, so a slow honest proof timed out during its first reply. A reply in transfer now holds commits, and its peer gets no bodies meanwhile |
| 2 | seed 6284 | **Forged commit** | Serial half-second requests used 68% of a 235 ms link, so a 15 s proof missed the 20 s deadline. Requests now last ten round trips, the deadline is 25 s, and a local restart keeps the hold |
| 3 | directed test | **Forged commit** | Lookahead segments starved the linked requests of a slow peer, and expired before they could link. No lookahead while linking in parts |
| 4 | seed 164 | Disk beyond the quota | The head run was always exempt, so a slow executor let every next head in. The quota now counts in height order |
| 5 | seed 13266 | Disk beyond the quota | Bodies of unknown length counted at the mean. They now count at the maximum |
| 6 | seed 5102 | Disk beyond the quota | While discarded headers were refetched, every liar's branch was stored too. Samples of the winner now identify it |
| 7 | seed 258 | Permanent stall | A late skeleton moved a resolved peer's pin back, and it was never asked for a body again |
| 8 | seed 33219 | Permanent stall | A route to a tip that the peer had left hid its real tip |
| 9 | seed 38 | Permanent stall | Discarded headers were refetched into a copy of the branch that discarded them again |
| 10 | seed 5542 | Permanent stall | A branch with discarded headers outlived the invalid block in it |
| 11 | seed 121 | Permanent stall | A corrupt header of an abandoned branch was requested forever. It is now cut off |
| 12 | seeds 6415, 23618 | Permanent stall | A repair kept its range after more records rotted or became irreversible |
| 13 | seed 16894 | Permanent stall | A reorg dropped a repair without waking the executor |
| 14 | seed 8862 | Permanent stall | A verdict that was waiting for a commit was applied after the operator cleared the marks |
| 15 | seed 23338 | No start | Two corrupt records, one at a checkpoint, made the coordinator fail at every start |
| 16 | seed 2078 | Broken invariant | A reorg over a corrupt header left an empty branch |
| 17 | seed 11311 | Gap above 30 s | Each new staller's optimistic estimate postponed the next request, so they were tried in turn at 0.6 s each |
| 18 | seeds 122, 30773 | Gap above 30 s | A 256 KiB run took longer than the largest body. Runs are split for slow and unmeasured peers |
| 19 | seed 12881 | Gap above 30 s | On a discarded branch, a slow peer's small replies voided every larger one |
| 20 | seed 51516 | Livelock | Retries ignored credit and overfilled a Bitcoin connection, which was then closed for its backlog |
| 21 | seeds 5326, 15426, 33074, 81827, 83652 | Gap above 30 s | With fewer slots than addresses, a peer kept its slot by trickling headers, by serving all but the head block, or by stopping at a recent tip |
| 22 | seed 20813 | Gap above 30 s | Clearing invalid marks cancelled every header reply and restarted every liar's hold |
| 23 | seed 26155 | Protocol violation | Retries plus header requests exceeded 256 on one connection |
| 24 | directed test | Half the link wasted | On a slow link, the second flow was a duplicate or was closed at every block: 484 s became 274 s, against a bound of 267 s |
| 25 | seed 368 | Wrong state | `synced` lasted 5 s after the tip was cut back to an old block |
| 26 | seed 358 | Wrong state | One invalid block on the real tip made a synced node report `stalled` |
| 27 | seed 70134 | Gap above 30 s | Peers deferred to header requests that the leading chain had already passed |
| 28 | seed 117446 | Gap above 30 s | With memory for three attempts, liars that reconnected always ranked above a distant honest peer. A starved head now goes to untried peers, oldest first |
| 29 | seed 109044 | Gap above 30 s | Each corrupt header of an abandoned branch cost its own 4 s. All unconfirmed headers now go at once |
| 30 | seeds 113518, 124321 | Gap above 30 s | A corrupt genesis record voided a slow peer's first reply. My first fix, smaller requests to slow peers, only hid it in one seed. The context now takes genesis from the chain |

Bugs 28 to 30 came from seeds 100,000 to 130,000, after the first 100,000 had passed. Fresh seeds should be expected to find more of that kind: about
one in 10,000, each a gap above 30 s under a rare combination.

## Wrong guesses, and checks that were replaced

- **The commit limit from the main log.** The first checker derived the limit from the main log's tip. Headers in a spool also confirm blocks. It now
  derives the limit from the headers that peers delivered and the oracle, which does not depend on the node's storage at all.
- **A 900 s limit on the liveness phase.** A staging quota of two bodies, or one peer slot held by a peer that drips a block every few seconds, keeps
  the 30 s promise and takes longer than that. The phase now has no limit of its own: it runs to the tip, with every gap checked. The second case
  remains a weakness: a slow peer that keeps committing is not replaced by a faster address.
- **Progress that the status does not show.** Copying headers to the main log, and refetching discarded ones under a small spool quota, now count as
  progress for the rule that a stalled node must say so.
- **Pruning one commit early.** The first rule counted `retain_blocks` from the record being written, so it missed a bug that the check on real processes
  found. It now counts from the reported height.
- **Which branches may exceed the spool quota.** The first checker exempted only the honest chain and invalid branches. Any branch that meets the anchor
  is stored while it leads, so all of those are exempt; each costs its sender the anchor's work.
- **Stalls that the design requires.** A branch of equal work that forks below the committed height stalls the node like a heavier one, so the simulated
  operator adds a checkpoint there too. An executor that attaches above the fork of a heavier invalid branch is rightly refused, so that fault is not
  drawn in seeds with such a branch.
- **My first rotation of slow header peers** measured the best chain's high-water mark over 4 s. It evicted the only honest peer during a refetch and during
  a long first reply. It now measures that peer's own progress, over at least one complete reply.

## Independent review of the replaced checks

Each replaced check was put back behind a switch and run on seeds 0 to 60,000.

| Old check | Failing seeds | Decision |
| --- | --- | --- |
| No checkpoint for a deep fork of equal work | 6 | **Restored: the change hid two bugs.** The design stalls only for a heavier chain. A tie between two spools went to the older one, even if the other extended the main log (seed 42846), and a claim of equal work was never proven (seed 9621) |
| 900 s for the liveness phase | 13 | Restored for nodes with the default staging quota and a slot for each address. The failures had a quota of two bodies or too few slots, or blamed a synced node for another in its fleet |
| Executor attached beside an invalid branch | 7 of the first 5,000 | Drawn again. The exit is accepted only if the main log has an invalid branch at the executor's height; the node must then sync after a checkpoint is added |
| Spool exemption for honest and invalid branches only | 0 | The change stays: the design limits only unproven headers, and a branch that meets the anchor is proven |
| Header refetches and copies are no progress | 1 | The change stays: in seed 31855 honest headers arrive twice a second, and `Progress` ignores both |

The commit limit from delivered headers was only read. It also covers blocks outside the main log, which the first checker skipped. It merges the
delivered heights of all branches, so it could miss a gap among the confirming headers; `MainLog` and `ForgedCommit` do not depend on it.

## Found by later runs on new seeds

| Seed | Failure | Fix |
| --- | --- | --- |
| 364331 | **Forged commit.** The honest peer reorganized in mid-proof, its stale route failed the claim, and a lighter anchored fork was committed | A holding peer that has replaced its claim gets a new route on the same clock |
| 400262, 427374 | Blocks arrived faster than the only honest peer could prove them, so it was always proving and never asked for a body | Bodies do not wait for a peer that only follows the tip |
| 481411 | Slow-link mode closed a peer that was sending 200 times faster than the head's | A much faster flow rules out a full link |

## Sweeps of release 0.1.0

At `8d61a8f`, on 16 threads of a 32-core AMD EPYC VM, with seeds that had not been run before:

| Command | Result | Time |
| --- | --- | --- |
| `chaos --seeds 3900000..4050000` | All 150,000 seeds pass. The first 100,000 have 1,164 simulated hours and 1,667,825 faults, of which 76,656 node kills and 78,747 power cuts | 335 s |
| `chaos --profile forks --seeds 700000..800000` | 99,999 seeds pass. 788113 tripped an error in the `CommitLimit` rule, and passes with the corrected rule | 390 s |
| `chaos --profile outages --seeds 200000..300000` | All 100,000 seeds pass | 378 s |

Outside those ranges, a liar that delivers headers on pace can hold a commit beyond 30 s, as the guarantees then
allowed. `Progress` does not excuse that. Examples are `forks` seed 187464, and `outages` seed 385, in which a corrupt spool starts the deadline again.

## The real store

The simulator's own header logs had no link checks and dropped the chain records of a truncation, so no sweep tested either. Headers
and records are now in `chainsync-store` on its in-memory filesystem. Bodies stay a model, since they have no bytes.

200 `mixed` seeds took 11.6 s before and 11.7 s after. A fleet of 1,000 nodes that all list each other had 11.8 GB resident before
and 12.2 GB after, when each was stopped after 70 s on 5 loaded cores; neither ran to its end. Of 8,700 fresh seeds in eight profiles,
none broke a safety rule and three exceeded 30 s. Only `outages` 91000488 is new: a corrupt header keeps a checkpoint from ending a chain record.

## The allocator

In a fleet of 300 nodes that all list each other, the first 9 virtual seconds spend about 15% in glibc's allocator, 15% in
curve arithmetic, and most of the rest in the coordinator's loops over all peers. The network model is about 1%. The first 6 virtual
seconds, alternately on 5 loaded cores, with equal reports:

| Allocator | CPU s | Wall s | Peak RSS, GB |
| --- | --- | --- | --- |
| glibc | 129, 121, 115 | 45, 32, 41 | 1.9 |
| mimalloc (kept) | 105, 102, 98 | 27, 30, 26 | 2.2 |

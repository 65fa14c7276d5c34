# Trying spare addresses

With more addresses than `max_peers`, the one honest peer may have no slot. This was the most common
cause of a commit gap above 30 s in the simulator: 13 of the 28 seeds that still failed, and 6 of the
11 in the last 100,000. A slot was freed by closing a peer, so each rule had to judge a peer against
an address about which nothing was known.

| Option | Result |
| --- | --- |
| Close a peer that is useless for 4 s, or for 20 s while it sends | A liar that trickles keeps the slot for 20 s, and an adequate peer may need another 20 s (seeds 131577, 408901) |
| Also close the slowest peer if the anchor is over 25 s away | With one slot the honest peer is the slowest. It was closed 4 s into its first reply, and a peer with a fifteenth of its rate followed (511342, 517048, 583821). With the other address down, it was closed every 5 s (326041) |
| Also close idle peers at the tip, or when nobody takes the head block | The honest peer was swapped for a liar (455057). Five constants and three rules by now |
| Open extra connections, and close peers only after all are measured (chosen) | All of those seeds pass, with four constants and one ranking |

The wrong guess was that a better threshold existed. No threshold separates a drip peer from a slow
honest one; only a second peer to compare with does.

The cost is up to twice `max_peers` connections, 32 KiB of the budget each. A synced node with spare
addresses is in a trial for 4 s of every 19. Trials at the tip could have been limited to one
address, but then a peer that withholds new blocks would cost 19 s for each spare address.

The periodic trial also gains speed by itself. With one slot, a 200 kB/s peer that commits twice a
second used to keep it for the whole 300 MB chain, which takes 1,500 s; beside a spare address of
50 MB/s the sync now ends within 30 s (`slow_peer_that_keeps_committing_is_replaced_by_a_faster_one`).

## Corrupt spool records

Four more seeds (575840, 592093, 419272, 497652) had looked like a barely adequate peer. In each, one
record of the header spool was corrupt. That showed only when the complete spool was copied to the
main log, and the node dropped the spool and fetched 15 s of headers again. Cutting the spool at the
corrupt record would save half of that on average. Fetching the record by hash, as for the main log,
costs one round trip, and was chosen for the leading branch. Other spools are still dropped, because
only their liar could repair them.

## More than twice as many addresses

The chaos seeds have slots for half of their addresses, so a directed test covers 20 addresses on four slots, with one
honest peer of 80 kB/s among drips and stallers. Its eight seeds passed, but 4 of 60 others had no commit for 30 s.

| Change | Failing seeds |
| --- | --- |
| Rank only the head run's fastest sender first, not every peer that was asked for it | 5 of 80, though it fixed the seed that showed it |
| Offer a starved head run in every pass, so that a new peer gets it before any other run | 0 of 400; the longest gap is 22.7 s |

The second cause was not rotation. The honest peer got another run first, and was then closed to put the head run
in front, again after each reconnect.

## A thousand addresses

Rounds of `max_peers` spares could not keep the promise for a long list. With 454 addresses, a synced
node waited over 30 s in 17 of 20 trials, and an empty one up to 33 s. The same timer cost a public
network 190,000 connections a day, because it also ran at a fresh tip.

| Option | Result |
| --- | --- |
| Shorter rounds | Ruled out by arithmetic. A handshake may take 4 s and the proof 20 s, so the last of 20 rounds must start within 6 s |
| Keep every listed address connected | No search at all, but 300 nodes would hold 90,000 connections and announce every run on each |
| Probe with a handshake, and keep only peers that claim more work | Every liar claims more. Only delivery tells them apart, and that needs the connection |
| Dial the whole list, only while starved or overdue (chosen) | In the simulator a synced node finds the one announcer of 1,000 within 10 s, and a peer that needs 17 s for a body is found among 999 liars with every gap under 30 s |

The search has two stages, at 2 s and 4 s, because a fleet's ordinary gaps exceed 2 s, and every member
would then dial every other. The trial at start and the periodic one at the tip are gone: both existed
so that an honest peer could win a race, which the commit rule no longer has.

Two details came from asking what a liar could do with a name. A name with 1,024 addresses would have
filled the search, so every item gets one connection before any gets two. Merging connections with the
same node id would have saved one to a dual-stack host, but a liar could copy an honest peer's id and
have that peer closed; it was not built.

Lookups run on a thread each. A pool of 16 starved healthy names behind 12 blocked ones, and any fixed
size only moves that number. An asynchronous resolver would not consult the system's name service switch.

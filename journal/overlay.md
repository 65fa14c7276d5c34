# The overlay of members

## Problem

The guide told operators to list every member, and a node dialed up to `max_peers` of them. After 4 s without a commit, or with an overdue tip, it dialed all of them,
against 100 inbound slots. All members wait for the same block, so all did that at once. 300 simulated nodes took 105 s for a bound of 11 s, and 150 real ones
that waited for a late block made 5,100 dials a second.

## Decision

Members get slots of their own: 12, of which 9 are in the node's site. The graph is random, so nobody needs a view of the whole fleet.
Both pools use the same code for trials, searches and eviction. Four more rules were needed:

| Rule | Without it |
| --- | --- |
| With signers, an untried listed address is taken for a member until most tried ones are not | Only a handshake tells, so a node would dial its whole list to fill the ordinary slots |
| A node that hears a quorum, has committed what is due and has its next body searches no member | Every member searches for a block that does not exist yet. The next body is staged, so a withheld signature costs 15 s of silence and a handshake, within the promise |
| A full member only advises. The dialer leaves once it has six others, and another supplier | A starved member could not use the one honest peer that happens to be full. The listener cannot know that it is starved |
| Only addresses with first-hand contact are passed on | Dead and invented addresses would circulate |

## Measurements

The simulator ran at a step of 20 ms. Real processes shared five cores of a busy machine, in optimized debug builds; 0.4.0 was a release build.
Figures of 0.4.0 marked * are from an earlier run on other seeds. The distribution of blocks changed in the same period, so the times are not the overlay's alone.

| Work | 0.4.0 | Now |
| --- | --- | --- |
| `cold_300.toml`, seed 1, bound 11.1 s; only the overlay had changed | 105 s* | 18.7 s |
| The same, seeds 101 to 103, bounds 11.6, 12.4 and 12.7 s | | 20.2, 21.0 and 21.4 s |
| `cold_1000.toml`, seeds 1 and 104, bounds 11.1 and 12.6 s | No commit on the median node after 13 s* | 16.1 and 17.9 s |
| Connections of a node with seed 1 | 200* | 15 to 44, median 24, at both sizes. The few that search have all |
| 150 processes wait for a late block, one run each: dials a second, and connections | 31.5; 141 to 245 | 0.00; 12 to 35 |
| Their traffic meanwhile, for each node | 70 kB/s | 11 kB/s |
| Traffic at the tip with a small block every 2 s, 30 and 150 processes | | 42 and 44 kB/s |
| 45 processes of which only the signers list sources: longest gap, the first commit included | 4.8 to 6.0 s just before the overlay; up to 11 s* | 2.5 to 2.8 s |
| 150 processes that list three; 25 are killed and 25 stopped | | Gap of 2.4 s, no node unready, 0.43 dials a second |
| 30 processes, upgraded from 0.4.0 three at a time, signers first | | Gap of 2.3 s |
| 90 simulated nodes beside 45 members that are dead, drip, stall or pose as importers, three seeds | 22.1, 22.8 and 27.1 s | 24.9, 25.8 and 27.0 s; 18.3, 17.8 and 19.6 s without them |
| Time to simulate the first row; 1,000 nodes | 28 minutes on four cores*; never finished | 21 s; 101 s and 2.9 GB on five |

The last row but one is a loss of up to 3 s: at 90 nodes the old design had no storm, and twice the choice of peers.

| Member slots | `cold_300.toml`, seed 101 | Copies into a site | The 45 faulty members, three seeds |
| --- | --- | --- | --- |
| 8 | 20.0 s | 1.78 | Not run |
| 12 (kept) | 20.2 s | 1.54 | 24.9, 25.8 and 27.0 s |
| 16 | 20.0 s | 1.44 | 26.3, 26.6 and 27.2 s |

So the degree does not decide the time. With 8, one node in 6,600 dials only faulty members when a third are; with 12, one in 500,000.

## Options that were not built

| Option | Why not |
| --- | --- |
| A ring or hypercube over the sorted member list | It needs an agreed list, which one taken-over member can poison, and a new node would move others' links |
| HyParView's random walks, with a forced disconnect at a full node | A hostile member could make honest ones drop their links. A sample in the handshake mixes well enough, since the seeds meet everyone |
| One connection for each pair, enforced | It needs a tie-break on ids that a liar can copy. Preferring members that have not dialed in leaves duplicates only in small sites |
| Choosing members by round trip without `[sites]` | A handshake under load takes over the 10 ms that would separate sites, so nodes would keep dialing. They choose at random instead |

## What failed

- **Taking every untried address for a member whenever the node has a key.** It delayed the first dials of a lone node by a round trip, and three tests of slow links then
  exceeded 30 s. A node with a hold dials its whole list anyway.
- **Learning addresses without signers.** A reviewer saw that a learned member is outbound, and so could confirm a fork that the only listed peer holds.
- **Keeping the full members that were dialed in a search.** In a slow start most nodes search, and the seeds kept 72 connections. Now they keep 44 to 49.
- The first test of the signer's slot passed without the fix, because the signer was let in again. It now asserts that the connection never ends.

## What remains

- 300 nodes on 20 Mbit/s end 7.6 to 8.7 s after the bound, all of it in the start-up: the first blocks need seconds to cross the fleet, and the steady rate is 0.9 to 1.0.
- With only three signers as importers, those nodes need 31.5 s if they list all members and 34.9 s if they list three. If all 300 list the same three slow
  sources without the key, none commits for 11 s, and the simulation was not finished.
- 300 processes saturated the five cores (load average 1,300). All became synced, after up to 55 s and with gaps of up to 29.5 s, which measures the machine.
- A fleet without signers learns no addresses, and still searches its whole list for a late block.
- The simulator's profile is flat. With 1,000 listed addresses, scans of the list take about an eighth of its time at the tip.

## Listed members that return empty

A model tester took the three members that every node lists down for 40 s, and emptied their disks. The others had filled their slots with learned members and never
dialed the three again, so those reached only each other. Each gossip now dials one listed member whose last connection or dial has failed.
The first version also took evicted members for lost, and so replaced one connection every 10 s for good.

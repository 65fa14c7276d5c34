# Peers that do not read their replies

A reply holds its memory until the socket has taken it. In the audit's `all_request_flood` case, 30
peers request bodies and never read. They held the whole serving quota until the 15 s write deadline.
The API drew on the same quota, so `/blocks` answered 503 for 13-14 s at a time.

| Option | Result |
| --- | --- |
| A separate quota for the API | Kept. It also covers peers that read slowly, but does nothing for other peers |
| A shorter write deadline while memory is short | Not built. It disconnects a full node that pauses its reads, and an honest peer in loss recovery |
| Send from the file in small pieces | Not built. A body must be verified as a whole before its first byte is sent |
| Free the replies of a blocked connection, and reload them when it is writable | Kept |

A connection frees its replies only after 250 ms without a write, and only while another load waits
for memory, so a server with enough memory never reads a body twice. A reorg or pruning may change
the reply in between. A checksum detects that, and the connection closes, because half of the frame
is sent.

| Measure, one run each | Before | After |
| --- | --- | --- |
| `max_block_delay` in `all_request_flood`, both changes | 13.3 s | 0.04 s |
| 8 blocked transfers on a quota of 5 bodies, freeing alone | Clients are disconnected after 15 s | All complete in 0.4 s |

## Peers that read slowly but steadily

A reader at a few hundred kB/s never blocks its socket for 250 ms, so it kept its payload. The test
has 12 readers at 640 kB/s, a quota of 5 bodies, and a node that syncs 100 MB from the same server.
The first guess was that the quota alone starved that node. The admission control did too: six slow
receivers look exactly like a saturated uplink of 4 MB/s, so a seventh client was always refused.

| Changes, each added to the previous | Sync time |
| --- | --- |
| None | No end before the readers stop at 20 s |
| Refused connections take turns of 0.5 s to exceed the backlog limit, with their usual share; a queue counts as load only by its receiver's rate | The same |
| A payload is freed 250 ms after its load instead of after the last write, and reloads leave room for one new reply | 3 s or 37 s |
| The turn has no limit on depth, and `Busy` for lack of memory comes after 300 ms instead of 200 | 1.5-4.4 s, and once 13 s in 10 runs |
| Only connections with nothing queued wait for a turn | 1.6-3.6 s in 20 runs |

A client pauses for 200 ms after any `Busy`, so a turn limited to its share could not raise the
measured rate. The 13 s run lost one turn to a wait for memory, and a round of turns took 6 s.

Not built: freeing a slow reader's payload whenever its socket blocks, which reads a 1 MB body 16
times; and taking one reply's rate as a bound on the uplink, because a short reply fits in the socket
buffer and seems instant.

The simulated fleets did not change: the 95th percentile went from 1.17 to 1.16 times the bound on
`nodes_30` and stayed at 1.15 on `nodes_100`, where the archives sent 1.67 copies instead of 1.79.

## Inbound slots

A full server refused every new connection. It now evicts a peer of a host with more connections, or
one that has delivered nothing for 20 s. Counting requests as activity was rejected, because a
flooding peer sends the most. The cost is that clients of a full server are rotated.

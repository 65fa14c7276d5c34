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

Still open: peers that read steadily at a few hundred kB/s keep their payloads, and can fill a small
quota. Other peers then get `Busy`; the API is not affected.

# The native protocol on any chain

At `168a85a` a Bitcoin fleet of 20 nodes spoke Bitcoin among its members. It reached an efficiency of 0.28 and
took 10.6 copies from its archives, against 0.76 and 1.9 for a native fleet on the same links. The native
protocol could not carry Bitcoin, because a client split a run by the body lengths in its headers.

The change of protocol alone, with the old scheduler, one block per request and no pieces, gave 0.50 and 2.2
copies in the simulator (one seed).

## Runs without lengths

A client that does not know the lengths cannot know how many bodies fit in one reply.

| Option | Result |
| --- | --- |
| Refuse a run that is too long, and let the client halve it | Not built. Each refusal costs a round trip and delivers nothing |
| Fetch the lengths in advance | Not built. They are unproven, and Bitcoin peers do not have the message |
| A table inside the Bodies frame | Not built. Compression and pieces would each have had to handle it |
| Send the longest prefix that fits, after a separate BodyLengths frame | Kept. The payload is unchanged, and a single body needs no table |

One node and one peer at 100 Mbit/s and 100 ms, 50,000 Bitcoin blocks of 1 kB on average, in the simulator,
three seeds. The native figure also includes skeletons.

| The peer's protocol | Time | Efficiency |
| --- | --- | --- |
| Bitcoin | 23.1 s | 0.19 |
| Native | 6.0 s | 0.72 |

The prefix has a cost: when blocks suddenly grow, the client learns only after a round trip that most of a run
is still missing. Chaos seed 502110 found a backfill that kept asking for 70 blocks and getting 5.

## Versions

A new version number would have worked, since Hello has a range. But signatures, pieces and compression are
independent of each other, and release 0.1.0 already skips unknown frames and trailing fields. So unsolicited
messages need no negotiation, and requests get a feature bit after the claim.

## What still separates a Bitcoin fleet from a native one

I expected the Bitcoin sources or the 4 MB reservations to be the cause. On a draft of the importer election, with
1 MB blocks, the native chain reached 0.92-0.95 in the simulator, and Bitcoin:

| Variant, two or three seeds | Efficiency |
| --- | --- |
| Unchanged | 0.64-0.67 |
| Archives on the native protocol | 0.63-0.68 |
| A budget of 2 GB instead of 128 MiB | 0.64-0.65 |
| Started bodies are finished first | 0.68-0.72 |
| A body of unknown length stays whole unless its peer needs over 3 s | 0.85-0.88 |

Pieces of a Bitcoin block cannot be forwarded before the block is complete, so dividing it only delays the
relay. Most of the remaining difference is the start: every member asked the archives for the same first blocks,
and Bitcoin has neither `Busy` nor `Cancel`, which left the fleet nearly idle for 1.8 s.

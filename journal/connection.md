# One connection for the daemon and the simulator

At `168a85a` the rules of a connection existed twice. The simulator's copy had drifted: 20 load attempts
instead of 30, no queue limit, no pause on a flood, no exact-length check, no pings, and no ban for a
refusal of an id that was never sent. No seed had ever run the daemon's rules. In the daemon, 14 files
formed a cycle around a struct of 24 fields.

## Where the state machine ends

| Option | Result |
| --- | --- |
| Share only the parts: request table, limiter, queue | Not built. The drift was in the code that combines them |
| A trait through which the connection allocates, loads and emits | Not built. The simulator emits into the coordinator that owns the connection, so each callback would need a second borrow |
| `Connection<B, P>` with `poll_*` outputs, generic over the driver's two buffer types | Kept. The daemon still reads a body straight into its pooled buffer, and the simulator's `B` is `()` |

The write deadline and the release of a blocked payload stay in the daemon, because they depend on partial
writes, which the simulator's network does not have. The simulator loads a reply in no time and only when its
socket is writable, so read-ahead runs only in the daemon's tests.

The simulator sends a descriptor instead of a body, so its frames used to announce the length of a header.
That is why it had no exact-length check. A codec wrapper now reports the length that the descriptor stands for.

I expected the real rules to change the outcome of some simulator tests. All 103 passed unchanged. Traces were
not compared, since pings and flood pauses make this more than a move.

## A full serve queue

Bitcoin has no `Busy`, so a `getdata` beyond the queue closed the connection, and btcd sends 50,000 entries. A
queue of that size would take megabytes for each peer. The connection now stops decoding until the queue has
room, which leaves the rest in the peer's socket. The write deadline still closes a peer that never reads.

## Handles

Each group of threads gets a struct with only what it uses: `BlockReader`, `Writer`, `Verifier`, `Server`,
`NetworkContext` and `ExecutorContext`. Only the driver sees all of them. The cycle also needed the input queue
to move out of the driver's module, since every thread sends to it.

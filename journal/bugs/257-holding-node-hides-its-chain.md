# 257: a holding node hid the honest chain from its client

**Found by** the model tester of the whole cluster. The first fix for [248](248-held-blocks-are-relayed.md) caused it.

**Symptom.** An archive had all 3,000 honest headers, and held them for a liar's claim, or for 4 s for one dead address. Its client also listed a liar
with a lighter fork, and committed that fork after 0.2 s.

**Cause.** A holding node claimed only its commit limit, so it was no challenger.

**Fix.** On the native protocol it claims and serves all headers, preceded by the new message Hold, and withholds only bodies. The client
uses those headers for fork choice. It holds the blocks that only such peers confirm ([266](266-echo-ends-a-peer-hold.md)). A peer of release 0.3.0 skips the message, and waits for the bodies.
The original script now commits the honest chain after 24.1 s, and after 4.2 s with the dead address.

**Attempts.**

| Design | Result |
| --- | --- |
| Headers without a mark, and no bodies | Passed the script. The client's commit limit moved onto a held fork, which the simulator rejects, and bodies that it already had would be committed |
| The same on the Bitcoin protocol, for clients whose user agent is chainsync | Passed a copy of the script that waits for the archive's bodies, and had the same fault. A mark would not repair it: after its reorg, the node can show the winner only as fast as it gets the bodies |
| Hiding no held block on the Bitcoin protocol | Passed the expected failures of this bug and of 524 in the simulator, and brought back 248: the client's commit limit was on the held fork after 0.7 s |

**What remains.** On the Bitcoin protocol a header offers its body, so a node shows neither held blocks nor those that it has yet to download.
Release 0.3.0 fails the script's `--bitcoin` form for the second reason. List a chainsync peer as `native://`.

**Cost.** One new frame type. A node waits for the hold of its peers if no other peer confirms their blocks.
If a held chain then fails execution, the client may be left with its headers and without the invalid body, until the honest chain outweighs it ([530](530-rejected-fork-stalls-the-client.md)).

**Tests.** `holding_node_does_not_hide_its_heavier_chain`, `peer_hold_delays_only_blocks_that_no_other_peer_confirms`.
`holding_node_does_not_hide_its_heavier_chain_on_the_bitcoin_protocol` was expected to fail.

## The Bitcoin protocol

Two nodes now [switch to the native protocol](../protocol-switch.md), which closed the rest. The test `..._on_the_bitcoin_protocol` passes.

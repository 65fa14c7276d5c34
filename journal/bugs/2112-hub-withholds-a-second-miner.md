# 2112: the full node of a hub does not get the blocks of a second miner (open)

**Found by** a model tester on real processes. It worked in release 0.4.0.

**Symptom.** Two full nodes mine. The first sidecar lists nothing, and the second lists the first. The first full node never gets the second's blocks, and its sidecar stalls with `header_unavailable`, or with `forked` once it has mined a rival.
The second sidecar stays ready until it is more blocks behind than a synced node may be.

**Cause.** That full node confirms blocks, so it gets only `confirmation_depth` blocks above the confirmed ones. The second sidecar confirms no more than the first.

**Why it stays open.** The hub receives the same messages from an inbound relay that needs a larger depth. If its full node got those blocks, a wiped hub would take them for mined ones,
and commit beyond that relay's limit ([2103](2103-full-node-echoes-an-earlier-process.md)). A statement of the second sidecar that the blocks are mined is false after its own wipe:
the hub passes an inbound relay's blocks to it, and its full node then returns them as mined ones. Letting only a listed full node confirm would feed the hub's, but then nothing would confirm a block on either host.

**What to do.** List each full node in the `peers` of the other's sidecar.

**Tests.** `full_node_of_a_hub_gets_the_block_of_a_second_miner` is expected to fail. `sidecar_that_withholds_the_tip_from_its_full_node_is_stalled` checks the status.

**Attempt, undone.** A prototype offered the full node every block, and counted its offer only above the blocks that a chainsync peer had supplied. The expected failure passed, and five other tests failed, among them the echo model.
The model checker found a wrong commit in 14 steps: the hub offers held blocks and is wiped, and its full node returns them before the relay does. The stall is the safer of the two.

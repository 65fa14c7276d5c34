# 627: a sidecar with few bodies does not pass on many mined blocks (open)

**Found by** the model tester of the fix for [624](624-restarted-sidecar-advertises-no-blocks.md). Release 0.3.0 showed it in one of two runs.

**Symptom.** A sidecar had `retain_blocks = 30`. Its full node mined 20 blocks while it was down, and its `litecoind` peer never fetched them. Three blocks were passed on.

**Cause.** With fewer than 288 bodies, no block service is true of the sidecar. From such a peer, a full node fetches only the up to 16 blocks that it requests straight from an announcement.

**Not built.** Advertising `NODE_NETWORK_LIMITED` regardless. Public peers that lag would request blocks that the sidecar lacks. Sending the blocks unasked is a new relay mechanism, for a burst that only a test network mines.

**Test.** `sidecar_with_few_bodies_passes_on_many_mined_blocks` is expected to fail.

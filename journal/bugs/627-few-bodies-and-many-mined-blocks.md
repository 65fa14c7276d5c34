# 627: a sidecar with few bodies does not pass on many mined blocks

**Found by** the model tester of the fix for [624](624-restarted-sidecar-advertises-no-blocks.md). Release 0.3.0 showed it in one of two runs.

**Symptom.** A sidecar had `retain_blocks = 30`. Its full node mined 20 blocks while it was down, and its `litecoind` peer never fetched them. Three blocks were passed on.

**Cause.** With fewer than 288 bodies, no block service is true of the sidecar. From such a peer, a full node fetches only the up to 16 blocks that it requests straight from an announcement.

**Fix.** The full node makes that request on every `headers` message, also for known headers. So a reply with over 16 headers is preceded by its first 16, and the last block of each batch of eight by the last header of the next.
That is done only if the node has all those bodies, and only for a dialed peer that is not chainsync, which would take the first batch for the reply. `litecoind` fetched 20 and 120 blocks within 1 s, against none in 40 s.

**Not built.** Advertising `NODE_NETWORK_LIMITED` regardless. Public peers that lag would request blocks that the sidecar lacks.

**Limit.** Blocks that were pruned before any peer fetched them cannot be passed on. The first test mined 20 blocks with `retain_blocks = 10`, which no announcement can fix; it now has the 30 of the find.

**Tests.** `sidecar_with_few_bodies_passes_on_many_mined_blocks` and `long_reply_is_announced_in_batches_only_to_a_full_node_that_sees_no_block_service`.

# 8704: a fork that arrives over more than 24 s is committed without a dial of the other voters

**Found by** the model tester of the fixes, on real processes. The fix of [8206](8205-wait-for-a-majority-dials-nobody.md) left this case, and the code before it has it too.

**Symptom.** A node lists 40 peers, with `max_peers = 8` and `confirmation_depth = 12`. The 8 that have the slots show 12 forged blocks, and 8 more after 26 s. The node committed a forged block 0.2 s later, without a dial of the 32 honest peers, which were up. With all 20 blocks at once, it committed only honest ones. By the code, a fork that is mined in real time takes this path wherever `confirmation_depth` blocks take over 24 s, as on Bitcoin.

**Cause.** `CommitLimit::update_ages` ages every block of the best chain, but `lacks_majority` looks only at those that have passed the work rule. A block that is 24 s old when it passes needs no votes, so `find_demand` sees no wait and starts no search.

**Fix.** Age and the deadline release a block without a majority only once every listed voter has had a slot for 4 s (`VoterCoverage`). So an old block lacks a majority too, and starts the search. That search now also runs before the first `synced`, and starts 4 s before the deadline at the latest.

| Option, judged on paper | Why not |
| --- | --- |
| Dial each voter once since the block arrived | The liars show the first block while the honest chain is no heavier, and the rest after that round |
| Always keep more than half of the voters connected | Stale peers can fill the honest half, and every node with a long list pays |
| Record the last dial of each address | A slot for each address gives the same, without state |

**Cost.** With more listed voters than slots, a block without a majority waits up to 8 s at the tip, until the node keeps the whole list connected ([8702](8702-long-healthy-list-is-redialed-without-end.md)).

**Limits.** If the connections cannot cover the list, the deadline still releases blocks while the addresses take turns. A [member](../overlay.md) with over 20 inbound members refers the node elsewhere, so it may lack a connection although it has a slot.

**Tests,** in `majority`: `voters_without_a_slot_are_dialed_before_a_fork_is_released` and `age_releases_no_block_while_voters_have_no_slot`.

# 8704: a fork that arrives over more than 24 s is committed without a dial of the other voters

**Open. Found by** the model tester of the fixes, on real processes. The fix of [8206](8205-wait-for-a-majority-dials-nobody.md) left this case, and the code before it has it too.

**Symptom.** A node lists 40 peers, with `max_peers = 8` and `confirmation_depth = 12`. The 8 that have the slots show 12 forged blocks, and 8 more after 26 s. The node committed a forged block 0.2 s later, without a dial of the 32 honest peers, which were up. With all 20 blocks at once, it committed only honest ones. By the code, a fork that is mined in real time takes this path wherever `confirmation_depth` blocks take over 24 s, as on Bitcoin.

**Cause.** `CommitLimit::update_ages` ages every block of the best chain, but `lacks_majority` looks only at those that have passed the work rule. A block that is 24 s old when it passes needs no votes, so `find_demand` sees no wait and starts no search.

**Plan.** No fix was tried. Release a block without a majority only if each unconnected voter has been dialed since that block arrived. One round covers `confirmation_depth` blocks. Until then, list no more peers than `max_peers`.

**Test,** expected to fail: `majority::voters_without_a_slot_are_dialed_before_a_slow_fork_is_released`. Its liars show a block every 3 s.

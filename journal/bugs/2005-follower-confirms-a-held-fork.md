# 2005: a follower confirmed the fork that its signers held

**Found by** the model tester of the fix for [278](278-holder-outage-ends-a-peer-hold.md).

**Symptom.** A signer held a fork. A client without signers, whose peer was that signer's follower, committed it at once.

**Cause.** A follower fetches the headers of its signers' tip, and takes no part in their holds. It claimed those headers without a notice.

**Fix.** It sends a notice while it has unsigned headers beyond its bodies. Holders give it no bodies, so only served blocks confirm lower ones. It withholds no body.
The tester then gave the follower the bodies from the liar. So it also confirms no more than its `confirmation_depth` above the signed height.

**Considered and not built.** Passing on the notices of its peers. Followers confirm each other's headers, and a stranger's notice would withhold their bodies.

**Cost.** Up to two more frames of 30 bytes for a new block, and one for each batch of announced bodies during a sync.
A client without signers counts a follower's unsigned header only once the follower has its body.

**Second symptom.** With the liar's bodies, a client whose depth was smaller than the follower's committed as many held blocks as the difference.
Confirming no unsigned header would keep every such client from its commit limit for good. The depth rule also caused [491](491-follower-with-a-small-depth-holds-its-client.md).

**Second fix.** A heartbeat says whether its signer holds the tip. A follower confirms only what a quorum has named and does not hold.
The flag is in two bits of the signed `sequence`, which 0.3.0 only compares, so no frame changes and old followers relay it. A new field would have failed their verification.
A heartbeat precedes the commit limit in a pass, so one with a new tip waits one pass. Otherwise it would name a held fork with the flag of the previous tip.

**Its cost.** Up to 5 ms more for a heartbeat with a new tip, and one more heartbeat at each end of a hold. Meanwhile the follower confirms no unsigned block.
A signer of 0.3.0 has no flag, and the depth rule still applies to it.

**Tests.** `follower_confirms_no_unsigned_header_without_its_body`, `follower_confirms_only_its_own_depth_above_the_signed_height`, and `held_tips.rs`.
The three original cases commit the honest chain, and so does a client with a depth of 10 behind a follower with 50. It committed the fork after 0.5 s before.

**What remains.** The bug stays with signers of 0.3.0, whose heartbeats are the same whether they hold or need more depth.
`follower_of_old_signers_confirms_no_held_block_for_a_client_with_a_smaller_depth` was expected to fail.

**Resolution.** [Commit limits](../peer-commit-limits.md) replaced the relayed holds and their tests. Nodes of 0.3.0 must be upgraded. The test is now `follower_confirms_exactly_the_signed_blocks_and_its_client_is_synced`.

**Closed** by [commit limits](../peer-commit-limits.md), which removed the flag from heartbeats. That expected failure is deleted, and `follower_confirms_exactly_the_signed_blocks_and_its_client_is_synced` passes.

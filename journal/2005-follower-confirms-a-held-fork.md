# 2005: a follower confirmed the fork that its signers held (open in part)

**Found by** the model tester of the fix for [278](278-holder-outage-ends-a-peer-hold.md).

**Symptom.** A signer held a fork. A client without signers, whose peer was that signer's follower, committed it at once.

**Cause.** A follower fetches the headers of its signers' tip, and takes no part in their holds. It claimed those headers without a notice.

**Fix.** It sends a notice while it has unsigned headers beyond its bodies. Holders give it no bodies, so only served blocks confirm lower ones. It withholds no body.
The tester then gave the follower the bodies from the liar. So it also confirms no more than its `confirmation_depth` above the signed height.

**Considered and not built.** Passing on the notices of its peers. Followers confirm each other's headers, and a stranger's notice would withhold their bodies.

**Cost.** Up to two more frames of 30 bytes for a new block, and one for each batch of announced bodies during a sync.
A client without signers counts a follower's unsigned header only once the follower has its body, and only up to that depth.

**What remains.** With the liar's bodies, a client whose depth is smaller than the follower's commits as many held blocks as the difference.
Confirming no unsigned header would keep every such client from its commit limit for good. A heartbeat does not say that its signer holds; adding that was not attempted.

**Tests.** `follower_confirms_no_unsigned_header_without_its_body`, `follower_confirms_only_its_own_depth_above_the_signed_height`. The three original cases commit the honest chain.
`follower_confirms_no_held_block_for_a_client_with_a_smaller_depth` is expected to fail.

# 2005: a follower confirmed the fork that its signers held

**Found by** the model tester of the fix for [278](278-holder-outage-ends-a-peer-hold.md).

**Symptom.** A signer held a fork. A client without signers, whose peer was that signer's follower, committed it at once.

**Cause.** A follower fetches the headers of its signers' tip, and takes no part in their holds. It claimed those headers without a notice.

**Fix.** It sends a notice while it has unsigned headers beyond its bodies. Holders give it no bodies, so only served blocks confirm lower ones. It withholds no body.

**Considered and not built.** Passing on the notices of its peers. Followers confirm each other's headers, and a stranger's notice would withhold their bodies.

**Cost.** Up to two more frames of 22 bytes for a new block, and one for each batch of announced bodies during a sync.
A client without signers counts a follower's unsigned header only once the follower has its body.

**Test.** `follower_confirms_no_unsigned_header_without_its_body`. Both original cases commit the honest chain.

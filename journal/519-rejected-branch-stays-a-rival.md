# 519: A rejected branch stays a rival

**Found by** the model tester of the sidecar's fixes. The fix of bug 239 caused it.

**Symptom.** A liar sent an invalid branch, a second one, and the first again with another last block. Both were rejected, but commits stayed stopped with `header_unavailable`.

**Cause.** A lost rival's fork height could only fall. So nothing showed that it had the rejected block.

**Fix.** The coordinator keeps the hashes of its ancestors at doubling distances from both ends, and raises the fork to the last one in the main log.

**Limit.** Those hashes are not stored, and may all lie outside the shared part above the invalid block. The rival then stays, like a heavier chain that was never shown again, until a checkpoint excludes it.

**Test.** `lost_rival_ends_when_its_invalid_block_returns_under_another_tip`. `lost_rival_ends_when_its_invalid_block_returns_after_a_restart` is expected to fail.

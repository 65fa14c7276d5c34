# 520: A rival outlives its removed source

**Found by** the model tester of the sidecar's fixes. The fix of bug 239 caused it.

**Symptom.** A signer restarted on a faulty source's fork. That source changed forks and was removed, and the signer stayed in `header_unavailable`.

**Cause.** At a start, the stored main tip was attributed to no source, so no removal ended it.

**Fix.** A signer attributes it by the stored tips of its sources.

**Test.** `stored_chain_of_a_removed_source_is_no_rival`.

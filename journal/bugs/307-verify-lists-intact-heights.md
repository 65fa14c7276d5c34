# 307: `verify` listed intact heights

**Found by** the model testers of the store and of the operator's tools. For a missing or short segment, all 20 listed heights
could be read, so the documented repair never started.

**Cause.** A failed read of up to 2 MiB was blamed on every body in it.

**Fix.** After a failed or short read, each of its bodies is read alone. The highest failure is always listed, because a pruned
node may drop the lowest at its next start.

**Cost.** One read per body in the damaged parts of a store.

**Tests.** `verification_lists_only_the_bodies_that_a_short_segment_lacks`.

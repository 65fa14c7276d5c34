# 505: header state lies outside the budget

**Found by** the model tester of header sync. 999 liars with one fork header and one skeleton each took RSS to 148 MiB, against a bound of 128.

**Cause.** Each branch cached up to 4,096 ancestors, and each session kept up to 30 KiB of skeleton, with no reservation.

**Fix.** Skeletons are reserved in an eighth of the header share. Without memory, one keeps 32 entries and is refilled sooner. The cached
contexts are limited to 2 MiB in all, and are otherwise read again. The original script now peaks at 77 MiB.

**Cost.** Beyond 32 to 256 growing branches, depending on the chain, a reply needs one more read. A branch whose headers were discarded keeps its
context, because that cannot be read again; it takes a full spool quota to get there.

**Tests.** `contexts_are_cached_for_a_bounded_number_of_branches`, `skeleton_without_memory_is_short_and_refilled`.

# 437: each reopen leaked a segment

**Found by** the model tester of the operator's tools. After 20 s of `EIO` on segment writes, an archive had 451 MiB allocated for
2 MB of bodies.

**Cause.** A segment is preallocated at 64 MiB, and cut to its used length when the store closes. A poisoned store refused that,
and the next one started a new segment.

**Fix.** A reopen cuts the failed store's tail. That only frees space, so poisoning does not forbid it.

**Cost.** None.

**Tests.** `reopen_frees_the_unused_space_of_the_failed_tail`.

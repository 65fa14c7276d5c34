# 233: a transient read error dropped headers, or their work

**Found by** the second model tester of the store, as a regression of the fix for 403. After 30 failed reads at the start, a node
dropped the heavier chain's headers and committed a lighter fork. After 2, it stored headers with a wrong total work and committed
nothing.

**Cause.** An unreadable header counted as corrupt. The coordinator cuts corrupt headers off the tip, and assumes that a corrupt
record stays so until it is repaired.

**Fix.** The store remembers which headers were unreadable. It refuses a truncation that would remove one, and from the committed
height up it reports them as corrupt until they are written again.

Retrying the read for some seconds was rejected, because a longer outage would still drop the headers.

**Cost.** A node whose last header stays unreadable did not start, until the fix of [445](445-unreadable-uncommitted-header.md).

**Tests.** `header_that_was_unreadable_is_corrupt_until_its_repair`.

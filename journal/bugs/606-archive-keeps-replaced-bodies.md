# 606: an archive never reclaimed replaced bodies

**Found by** a model that read the store's documented limits. Each duplicate, reorg, repair and crash left space that no index
entry named.

**Cause.** Only pruning freed pages, and an archive does not prune.

**Fix.** The background thread sums the index by segment. In each full segment whose sum has changed, it punches holes where no
entry names a page. It does nothing while any entry is unreadable or a committed one is missing, so damage to the index never
deletes a body.

**Cost.** Up to two reads of the index per pass, for at most 0.2% of the thread's time, and a map entry per segment.

**Tests.** `archive_frees_replaced_bodies_unless_its_index_is_damaged`. The store's fault workload runs the same pass on its
archive seeds.

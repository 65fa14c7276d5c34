# 611: a lower disk limit freed no pages

**Found by** the model that fixed the store, when `background_thread_frees_unused_pages_below_the_staging_quota` timed out once on
a loaded machine.

**Cause.** The pruner searched the index once per new segment. Its limit also falls, when the store becomes idle or the staging
quota is lowered, and a search just before that blocked the next.

**Fix.** A change of the limits also allows a search.

**Cost.** At most one more search of the retained index entries per change, and only while the disk use exceeds the limit.

**Tests.** `lower_limit_frees_pages_without_a_new_segment`.

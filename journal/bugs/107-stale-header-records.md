# 107: headers of a replaced branch were served as committed

**Found by** the model tester of the store. With one page of `headers` from before a reorg, the node served 12 headers of the fork
as confirmed, and replaced 5 committed bodies with the fork's.

**Cause.** A record was checked only by a CRC over its content and height, which an old record passes.

**Fix.** Every read of the main log compares each record with its key in `hashes`, its index tag if it is committed, the commit
record, and its neighbors in that read. A disputed record is valid only if the headers above link it to a confirmed one. Otherwise
it is corrupt, and the usual repair fetches it by hash. The check is in the store, so it also covers `rewind` and `anchor export`.

That first fix missed a copy in which every file but `commit` is old, since those files agree with each other. Such a store lacks its
committed header, so the API and the executor now get no block until that is repaired. The repair's parent may be stale too. After a
few rounds its requests therefore list older ancestors, and it continues from the one whose replies reach the known hash.

Three lost writes could still leave `headers`, `hashes` and `index` stale at the same heights, and a read inside that range passed. So the
API, a replay, `anchor export` and `rewind` now follow the links down from the commit record. Doing that once per start would miss a
lost write that shows only after its page is evicted. The store therefore keeps every 256th proven hash in memory, and each read walks
down from the next one. The inventory makes the first walk, before the node is ready. Peers verify for themselves, and are served without it.

Skipping over a corrupt record was rejected: a lost page tears the record at its end, so that is where a stale range hides.

**Cost.** One more small read for each read of headers, two for committed ones, and up to 257 headers for each API read. Each start
reads the header file in the background: with 2,000,000 headers and a cold cache, three starts were ready after 1.9 to 2.3 s instead of
0.15 to 0.17 s, and the first commit still came after 0.1 s. While a committed header is corrupt, the API answers 503 below it too, and `anchor export`
and a `rewind` below it fail.

**Tests.** `records_of_a_replaced_branch_are_never_served_and_are_repaired`, the three `header_that_*_stale_*` tests, and
`files_of_a_replaced_branch_are_not_used_under_a_newer_commit_record`.

A later model tester found that a repair accepted a reply by its last hash and length alone, and so could attach it to a stale parent.
It now compares the parent too: `repair_does_not_attach_proven_headers_to_a_replaced_branch`.

The 503 below a corrupt header stays open, for the reason in bug 458. `lost_or_corrupt_checksums_are_rebuilt_from_intact_bodies_only` therefore lost its corrupt
header. That case is now the expected failure `intact_body_below_a_corrupt_header_is_served`.

**Since then,** [an index on disk](../ancestor-index.md) has replaced the walk at start and the hashes in memory, and proves the keys before the node is ready. A corrupt header refuses at most 255 heights below it, unless it is that close to the committed one.

# 102: a late mount destroyed the store on that disk

**Found by** the model tester of host faults. A node started on an empty mount point, and the volume was then mounted. The node
overwrote the volume's segments and `executor.state` without a warning; `verify` found up to 666 failures.

**Cause.** The lock belonged to the hidden directory, but new files were opened by path.

**Fix.** The store opens its directory once, and resolves every name through that descriptor, also when it reopens after a fault.
So do the cache files and the built-in executor. Before each status update the node compares the path's device and inode with the
descriptor's, and exits if they differ: later commits would be hidden at the next start.

The same mistake let a node commit into files that another process had removed. Each commit now checks the link counts of the
files that it writes. A reopen no longer creates a store.

**Cost.** One `stat` per status update and five per commit. A disk that has failed cannot be unmounted until the node stops.

**Tests.** `node_exits_without_a_write_to_a_directory_that_replaces_its_own`, and in the store
`store_keeps_writing_to_the_directory_that_it_locked` and `commit_fails_once_a_file_that_it_writes_is_removed`.

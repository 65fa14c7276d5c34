# 3317, K9: `import` printed `OK` and ignored a heavier branch

**Found by** the model tester of the sidecar. After a reorg of one uncommitted block, it stored nothing.

**Cause.** The search started only at the store's last header.

**Fix.** It starts at every stored header that the files build on. A better branch replaces uncommitted headers, whose chain is recorded as after a reorg. A fork below a committed, released, allowed or signed block is an error that names the rewind. So are newer blocks whose ancestors the files lack. Such a fork is not recorded as `deep_fork`, because a full node's files also keep the branches that it has rejected, and a refusal should change nothing.

**Cost.** The files of a syncing full node usually have gaps, so their import exits with 1 after it has stored the linked blocks.

**Tests.** `heavier_branch_replaces_uncommitted_headers_and_is_committed_without_a_peer`, `import_fails_if_it_leaves_out_the_heaviest_branch`.

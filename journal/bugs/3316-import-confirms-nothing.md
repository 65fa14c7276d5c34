# 3316: `run` committed no imported block without a peer

**Found by** the model tester of the sidecar. The node stalled with `no_peers` at its checkpoint, although the import had said that `run` commits the blocks.

**Cause.** Only the library's `import_blocks` set the confirmed block.

**Fix.** The import of files confirms the highest block of the main log that the files have. Correcting the promise instead was rejected: the work rule still applies, and a branch that the full node has rejected needs the same work to pass it as from a peer. The message now names what `run` needs: recent work or signatures, a missing body, or a recorded heavier chain.

**Tests.** `heavier_branch_replaces_uncommitted_headers_and_is_committed_without_a_peer`, `import_names_what_the_next_run_waits_for`.

# K5: a node commits a block that its source rejects later (open)

**Found by** the model that listed the known bugs, from the guarantees.

**Symptom.** A node's executor checks less than that of its source, such as an archive behind a node with an engine. It commits a block of the source's limit, which that engine then rejects.

**Cause.** A limit precedes execution, except on a sidecar. And a source names a rejected block in InvalidBlocks, so that its clients execute it and find the fault.

**Attempt, undone.** In a prototype, a limit confirmed only its irreversible part, standing in for the executed blocks, and InvalidBlocks confirmed nothing. The expected failure passed, and six other tests failed. Two of them are about promise 4:

| Test | With the prototype |
| --- | --- |
| `node_commits_ahead_of_the_executor_of_its_source_and_confirms_those_blocks` | A source whose engine is down stops every node behind it |
| `node_executes_the_block_that_its_holder_has_rejected` | A client with the same executor never rejects the branch, and stalls until the valid chain is the heavier |

**Why no rule has both.** A client learns whether its executor rejects a block only by executing it, which is final if it succeeds. Until then, a client with a weaker executor has the same inputs as one with an equal executor, which must execute that block to go on.
Taking the source's word instead would let any listed liar mark the honest chain as invalid. The block is valid by the client's own rules, and it would commit it from any outside peer too.

**What to do.** Give the client the same executor, or list a sidecar in its `sources`.

**Test.** The expected failure `node_commits_no_block_that_its_source_rejects_later`.

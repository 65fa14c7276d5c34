# 9005: a signer with the built-in executor names a tied block whose body nobody has

**Open. Found by** the model tester of the core, on real processes. Release 0.5.0 has it too.

**Symptom.** A source that the signers share announces a block and goes down, and their other sources have a rival of equal work. Every follower is unready from 30 s until the next block. No commit is late.

**Cause.** A signer names its header tip, and only a node that needs the tip's body for a commit gives up a tie ([9004](9004-tie-without-a-body-stops-a-ledger-node.md)).

**Plan.** No fix was tried. Let `switch_tied_branch` run on every signer, and fetch a claim of equal work even if no commit waits. On a slow link, each switch discards a partial body, so that needs a sweep of the simulator's signer and slow profiles.

**Test,** expected to fail: `validation::signer_with_the_built_in_executor_gives_up_a_tied_block_without_a_body`.

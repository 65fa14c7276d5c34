# 5607: the tests that the majority changed were less strict

**Found by** a second reader of the diffs. No asserted value had changed, but workloads had: more honest peers, a checkpoint, a wait before the timed part, or the rule switched off.

**Fix.** Each original workload runs again with its original limits under `assumes_majority`. The tests that ran only that way also run with the shipped rule, where the 30 s gap is the limit.

Two mirror tests list the fork twice, so that only the challenge holds it. Two sidecar tests have their idle liar again:

- `reorg_does_not_stop_commits_while_calls_are_slow` had exceeded the gap once with it. That did not recur in five runs; the four that were timed took 15 s.
- `slow_submission_of_saved_transactions_does_not_stop_commits` now mines empty blocks. During the 24 s of its restart the payment reached the miner, which took it out of the mempool that the test checks.

**Open.** One original workload breaks the gap with the shipped rule. Idle peers fill the inbound slots of a node that lists nothing, so the honest peer gets a slot after 20 s, and its blocks then wait 24 s for a majority.
The expected failure is `inbound::waits_for_an_inbound_slot_and_for_a_majority_do_not_add_up`. A shorter wait there would let a stranger win again (K30).

A prototype in which idle peers yield their slots after 4 s passed that test, and was undone. An adequately fast peer may need 20 s for its first body, so peers that keep dialing could evict it each time before it delivers.
The slot needs those 20 s and the hold its 24 s, and a node that lists nothing sees no chain before its peer has a slot. So they cannot overlap.

A second prototype gave 4 s only to peers that claim no block, and so have none to deliver. The first commit came after 25.1 s instead of 41.1 s. It was undone too: idle peers that claim one block
restore the 41.1 s, and a new client, which claims no block either, would lose its slot after 4 s of a download that may need 20.

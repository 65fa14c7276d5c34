# K28: an emptied follower committed the chain that the fleet had abandoned (partly fixed)

**Found by** the model reviewer of the records of 0.5.0.

**Symptom.** After `fleet rewind`, a follower with an empty data directory and the old anchor got the old signatures from a node that had been down. It committed the abandoned chain, while the heartbeats of all signers named the right one.

**Cause.** The order is in the data directory, and a commit signature never expires. Nothing compared a signature with what its signers state now.

**Fix.** `compute_supported_height` bounds what signatures cover, on a signer too: by the chains of a quorum of live signers, or after 20 s without one, by that of each live signer.
A rewind reaches n - q + 1 signers, so those that missed it are no quorum. One key cannot stop a follower that hears a quorum of others.

| Option | Result |
| --- | --- |
| The checkpoint and `revoked_height` in lease answers | Rejected on paper. It needs a new signed format that relays of 0.5.0 drop, and a rule for how many keys may set a checkpoint |
| The order also writes `anchor_file` | Does not reach a new host, or a config that is read-only |
| Check only until the first agreement | Unsafe: an old signature below the fork agrees, and the next one does not |
| Count the wait from the start | Unsafe: a node that starts without a network has used it up when the first peer connects |
| Never commit without a live quorum | Ends a restore with `peers` while the signers are down |
| Heartbeats alone | The first version. A follower with a wrong clock waited 20 s, which failed two cases of the audit, and was then deceived. A stalled follower was also released by an outage of the signers |
| Heartbeats or answers, with one wait | Chosen. No format changes, so any order of upgrades works |

**Cost.** Signatures without heartbeats commit after 20 s, once for each start or outage. With a live quorum, or with only mirrors, nothing waits.
A follower does not commit while the only live signer is below the signed block or on a chain whose headers no peer supplies.

**Still open.** A follower that hears no rewound signer for 20 s after a start, and an emptied signer that forms a quorum with those that have missed the order. Its heartbeats still name the signed block.
A signer counts itself as agreeing, because otherwise one stolen key of three would keep every signature from counting on it.
Both cases give it the same inputs: two signatures, one signer that names their block, one that names another chain, and no chain from its own source.

**Tests.** `emptied_follower_does_not_commit_a_chain_that_live_signers_have_abandoned`, `emptied_signer_does_not_commit_a_chain_that_the_others_have_abandoned` and `emptied_follower_commits_at_once_with_a_live_quorum_and_within_25_seconds_without_one`.
`emptied_follower_that_hears_no_signer_does_not_commit_the_abandoned_chain` and `emptied_signer_forms_no_quorum_with_one_that_has_missed_the_rewind` are expected to fail. See also [5603](5603-heartbeat-wait-follows-header-download.md).

## A header that arrives late

**Found by** the model tester of the hold, as a lead. The wait ran while the old signature's header was missing, but the signers' chains were compared only once it was there.
So a node that had heard all three rewound signers, lost them and then got that header committed the abandoned chain. An outage of its own network also used up the wait.

**Fix.** The last state of each signer that was heard counts against the block. The wait starts again if the node has no peer while it lacks the header.

**Cost.** If a lost signer last named a block that the node cannot locate, signatures alone commit nothing until a quorum is live again.

**Tests.** `signers_that_were_heard_before_the_header_of_an_old_signature_still_oppose_it` and `outage_before_the_header_of_an_old_signature_does_not_use_up_the_wait`.

## Heartbeats from just before the rewind

A heartbeat is fresh for a minute. So a node that had missed the order gave an emptied follower a live quorum on the abandoned chain, and that committed at once if the rewound signers were slower to reach it.
On real processes, all honest, with the only signer paused for 8 s, the new follower committed the abandoned chain before the fix and not after it (one run each).

**Fix.** A signer counts toward the quorum only once it has answered a nonce of this process. Until then its heartbeat can only oppose a block.

**Cost.** The first signed commit after a start waits for the lease, up to 0.5 s for each relay and 20 s in all. Behind relays of 0.4.0, which pass on no answers, a follower waits 20 s once, and then commits only what every live signer has.

**Tests.** `emptied_follower_does_not_commit_by_heartbeats_from_before_the_rewind` and `signatures_with_heartbeats_but_no_answers_wait_only_once`.

### The first version raised imports from outside peers

It failed `new_member_prefers_the_archive_of_its_site_to_an_outside_peer` and was undone. That looked like chance, but a second model ran the test's workload on seeds 1 to 13, with six joins each:

| Code | Site's share | Joins at or below half | Seeds that fail |
| --- | --- | --- | --- |
| Before the fix | 55.5% | 2 of 78 | 3 and 5 |
| First version | 52.6% | 23 of 78 | 11 of 13 |
| The same without `dial_site_archive` | 25.6% | 65 of 78 | All |
| Final version, only seeds 1, 2 and 4 | Each join within one point of the first row's | 0 of 18; the first version had 4 | None |

**Cause.** Until the answers arrived, after about 2 s in one traced join, the commit limit was the checkpoint. Body requests pause at that limit, so the node did not ask its site for the newest bodies, and the outside peer had the whole link until the archive was connected.

**Fix.** Requests pause at the height that the heartbeats support, as before. Only commits wait for the answers. The test is unchanged.

Releasing the search for members during the wait changed nothing in the traced join.

## Why a node that hears no signer stays exposed

Take an empty follower whose peers send a quorum's signatures and no fresh statement. Either the signers are down and that chain is right, or they have abandoned it and are cut off. The bytes are equal, so a rule commits in both cases or in neither.
A prototype that never commits without a live quorum passed the expected failure. It failed nine other tests, among them `emptied_follower_commits_at_once_with_a_live_quorum_and_within_25_seconds_without_one`.
That is the documented rule that signatures commit without heartbeats, on which a recovery without the signers depends. Only an input from the operator separates the cases: the new anchor.

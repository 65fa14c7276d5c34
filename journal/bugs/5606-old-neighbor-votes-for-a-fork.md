# 5606: a deceived neighbor gave one liar the majority

**Found by** the model tester of the hold. A node listed a liar, an honest peer that started 6 s late, and a neighbor of 0.5.0 that listed those two. The neighbor released the fork, and the node committed it with two votes of three.
An upgraded neighbor that lists only the liar did the same.

**Cause.** A commit limit was a vote, and did not say what it rested on. So one liar's word counted once for each node that had taken it.

**Fix.** CommitLimit has a `vote_height`: the blocks that are checkpointed or signed, or that have been on the sender's best chain for a full hold. Only those are votes, and a frame without the field has none.
A block that every voter confirms is released too, since no voter is left to wait for. That keeps the first commit early behind a single relay, or behind several of 0.5.0.

| Option | Result |
| --- | --- |
| A feature bit for limits that obey the majority | An upgraded neighbor that lists only the liar obeys it, and still votes for the fork |
| A neighbor that confirms abstains | Two liars and three neighbors then outvote one honest peer |
| Send the voters on which a limit rests | A liar can have several addresses, and the frame would grow with the list |

**Cost.** A chainsync source has no vote above its checkpoints for 24 s after its start, and one of 0.5.0 has none at all. If a listed peer is also down or behind, that can lose the majority, and blocks then wait 24 s.

**What remains.** A neighbor that has reached only liars for 24 s ([218](218-eclipse-with-enough-work.md)), and a deceived peer that announces no limit, such as a full node ([248](248-held-blocks-are-relayed.md)).
Both send the bytes of an honest peer whose chain is the best one.

**Tests.** `majority::deceived_neighbor_does_not_give_one_liar_the_majority`, `neighbor_releases_blocks_if_it_has_had_them_for_a_full_hold_or_no_voter_is_absent` and `commit_limit_of_release_0_5_0_has_no_vote`.

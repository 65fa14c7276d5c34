# 7301: followers sent each outside peer a skeleton request and all statements for each block

**Found by** a run of 300 machines, whose outside peers sent 23 MB/s at the tip, and then by a model's count of the simulator's messages by type.

**Symptom.** 12 members with 50 outside peers, a block every 2 s, and 10 s at the tip:

| Messages | Before, MB | After, MB |
| --- | --- | --- |
| Statements to the outside peers | 5.4 | 0.3 |
| Skeleton requests, with their locators | 2.5 | 0.1 |
| Claims and commit limits to them | 1.1 | 1.1 |
| Skeletons from them, nearly all from the four liars with a false tip | 4.9 | 0.3 |

**Causes.** Every native peer got the statements, although only one that lists the keys can use them. And a follower needs no header until signers name it, so each
claim of an outside peer came while its headers were not needed. That discarded the peer's skeleton, and requested another: 16 kB from a peer that is or claims to be far ahead.
The guess that the peers echoed the statements was wrong.

**Fix.** A dialed non-member gets one batch of statements, and more once it has sent a statement or a lease request with a shared key. A node that lists the keys does one of those within seconds.
A peer that is no source keeps its skeleton, and a claim of up to 16 blocks above its pin becomes the skeleton without a request.

On processes, with six members and 12 honest outside peers at the tip, a connection carried 1,651 B/s to its peer and 434 back, and now 359 and 270. That is one run each, with packet headers.

**Cost.** A follower without the fleet key whose only relay has dialed it may wait up to 4 s for its second batch. A non-source that reorgs fails one request before its new skeleton.

**Tests.** `followers_send_outside_peers_little_more_than_their_claims` and `dialed_non_member_gets_one_batch_until_it_shows_that_it_lists_a_key`.

# 541: a follower that restarts often never searched its list

**Found by** the project's own audit, as gaps of 30 s in `native_race_restarts`, and traced by the model developer. Release 0.3.0 has it too.

**Symptom.** A follower with `max_peers = 4` was restarted every 5 s on average. In one run, its only honest peer got the first request after 9.5 s.

**Cause.** Liars filled the slots, and the search of all listed addresses began 4 s after each start. Other nodes dial all addresses for their hold, which a follower lacks.

**Fix.** A follower without a quorum tip searches after 1 s. Commit gaps for the seeds 1 to 24, one run each:

| Build | Median | Longest | Over 30 s |
| --- | --- | --- | --- |
| Release 0.3.0 | 24.0 s | 32.9 s | 1 |
| Before | 23.2 s | 30.2 s | 2 |
| After, in the dev profile | 20.5 s | 22.5 s | 0 |

**Attempt.** Dialing untried addresses beyond the slots, as a hold does. Only challengers keep such a connection, so the others were closed at once.

**Cost.** Such a follower opens the connections of a search 3 s sooner.

**Test.** `follower_without_a_quorum_tip_dials_every_listed_address_within_2_seconds`.

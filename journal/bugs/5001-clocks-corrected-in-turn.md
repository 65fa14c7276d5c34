# 5001: clocks that were corrected in turn stopped commits for 40 s

**Found by** the model tester of the core.

**Symptom.** Three signers and a follower were 65 s ahead, and stepped back 8 s apart. Every node then dropped the others' heartbeats for up to a minute.

**Cause.** A heartbeat had to be later than the last one, unless that was 60 s ahead of the clock. After 8 s it was only 57 s ahead.

**Fix.** A lease answer proves which heartbeat is the signer's latest. It replaces those with a later date that arrived before its nonce was created.
One that arrived after the nonce may have overtaken the answer, and stays.

**Cost.** None. Recovery takes one renewal of the lease, at most 5 s.

**Test.** `follower_recovers_from_clocks_that_are_corrected_in_turn`.

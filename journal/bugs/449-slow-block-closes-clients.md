# 449: one slow block closed the clients of a node without signers

**Found by** a model tester's reading of the fix for [401](401-honest-followers-as-flooders.md), and reproduced by the model that fixed it.

**Symptom.** An archive at the tip waited 12 s for one block. It closed all 40 validators that synced from it, and each had a gap of over 30 s.

**Cause.** Their claims and locators for each new header exceeded a fifth of the block's rate, so the link counted as crowded. The penalties
of all inbound strangers are repaid from one allowance. The exemption for traffic within a connection's credit required signers' statements.

**Fix.** The exemption covers every inbound peer.

**Cost.** An inbound liar no longer has to relay a statement to use that credit on a crowded link: at most 8 kB saved, and 2.8 kB for each new tip.

**Test.** `crowded_link_keeps_an_inbound_client_while_it_only_follows_the_tip`.

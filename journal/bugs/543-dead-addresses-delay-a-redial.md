# 543: dead addresses delayed the dial of a lost peer

**Found by** the model tester of the fix for [271](271-lost-discovered-source.md).

**Symptom.** At a fresh tip, one peer named 120 addresses without a listener. Another that then closed its connection was dialed again after 95 s, not 2 s.

**Cause.** The dials of lost peers shared the rate limit of discovery, which allows one in 120 s at a fresh tip.

**Fix.** They need no token while another discovered peer is connected; each lost peer still gets only 8. Without one, the limit is 2 a second also at a fresh tip, as documented.

**Cost.** Those dials come on top of the 720 a day.

**Test.** `dead_addresses_do_not_delay_the_dial_of_a_lost_peer_at_a_fresh_tip`.

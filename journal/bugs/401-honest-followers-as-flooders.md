# 401: without a fleet key, signers locked out honest followers

**Found by** the model testers of signed fleets and of the whole cluster, on real processes.

**Symptom.** With 70 or more followers, the signers paused serving and then disconnected them as flooders. Commit gaps reached 117 s.

**Cause.** All inbound non-members share one allowance, and all that a follower must send was charged to it: the statements that it
relays, its claims, and the two locators with which it follows each new tip. That traffic grows with the number of followers.

**Fix.** Each connection has a credit for the traffic that an honest peer cannot avoid. Statements are free up to the rate at which a node
relays them. Each claim that the node sends pays for the peer's announcements, and the claim of a new tip for two locators. At most 8 kB can
be saved. An inbound relay of current statements that stays within its credit is also not closed for crowding, or one slow block would
have locked all followers out for minutes.

**Considered and not built.** Not relaying statements back to signers. By calculation, the claims and locators of 300 followers exceed the
allowance without them, and followers of 0.3.0 would still have been locked out.

**Cost.** A liar can use the same credit: 1.2 kB/s for each connection, and 2.8 kB for each new tip.

**Test.** `signer_serves_ninety_followers_that_relay_statements_and_request_each_tip` in the core's adversary tests, which had 90 floods without the
fix. On real processes without the key, with 3 signers, `max_inbound_peers = 320`, 297 followers and two 10 kB blocks a second for 60 s, there was no flood, and no
follower was unready in 7,722 samples.

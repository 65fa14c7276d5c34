# 254: an outage of 2 s with packet loss ended the hold

**Found by** the model tester of the whole cluster.

**Symptom.** All packets between a node and its honest peer were dropped for 2.0 s during the proof. The node committed a lighter fork 1 s later.

**Cause.** A challenge ended after 3 s of silence. TCP retransmits after about 0.2, 0.6, 1.4 and 3 s, so a shorter outage becomes such a silence.
Every earlier test paused the peer or refused its connections, and the simulator has no retransmission.

**Fix.** The first retransmission after an outage of `D` comes within `2 * D` plus one timeout. A connection that owes headers and is silent for 1 s now gets a ping
(`silence_probe.rs`). A pong cannot overtake a lost segment. Without one, the challenge and its request survive 6 s of silence. So does a challenge whose next dial gets no answer.

**Attempt.** 6 s for every silence. It failed eight existing tests, which bound what silent liars cost or depend on the timeout. It was undone.

**Considered and not built.** A reconnect after 3 s. It loses the reply in transfer, and would let a hung peer hold until the deadline.

**Cost.** A peer that claims a heavier chain and then answers nothing, not even a ping, holds blocks for 6 s instead of 3 s.

**Limit.** The whole silence, up to 5.5 s, counts toward the proof's time.

**Test.** `retransmission_backoff_after_an_outage_does_not_end_the_hold`.

# 9701: a forward step of the signers' clocks makes every follower unready

**Open. Found by** the model tester of the core, on real processes. The fix of [9401](9401-resumed-node-is-synced-while-behind.md) caused it, so release 0.5.0 does not have it.

**Symptom.** The wall clocks of all three signers stepped forward by 11 s. Their follower was unready and had no quorum tip for 5.0 s, or 9.5 s beside a source with a false claim. A step of 8 s has no effect. No commit is wrong.

**Cause.** A suspension of the machine may leave no trace other than such a step. The signer therefore waits 5 s for pings to test its connections, and its heartbeats say that it is not synced.

**Plan.** No fix was tried. Send a ping at once, and end the wait when a source has answered it. Any other message may have been buffered before the suspension, and the coordinator neither sends pings nor sees their answers. The fix of 9401 stays, because a resumed node that reports `synced` far behind the tip gives a wrong answer.

**Test,** expected to fail: `confirmations::node_is_synced_within_a_second_of_a_forward_clock_step`. It shows the cause on one node. The effect on followers was shown on real processes.

# 438: the release lead shrank for an engine with rare acknowledgements

**Found by** the model tester of the fix of [201](201-staged-blocks-were-irreversible.md), which caused it. No release had it.

**Symptom.** An engine with one `ACK` every 10 s got 64, 52 and then 42 blocks. 0.3.0 sent it all 2,900 at once.

**Cause.** One acknowledgement of a whole grant may mean slow execution or a fixed latency. The lead took it for latency, up to a cap of
8 s. So it shrank for a longer latency, and grew to 8 s for a slow engine that acknowledges whole frames.

**Fix.** Two acknowledgements of different sizes tell the cases apart: the intercept of duration over block count is the fixed latency. The
lead covers two to four times that, with no cap, and otherwise at most 2 s of execution.

**Alternative.** Never lowering the lead after such an acknowledgement would keep a lead of minutes for an engine that has slowed down.

**Cost.** Such an engine starts at 64 blocks, and its grant grows fourfold with each `ACK`. Doubling was too slow for the tester's script.

**Tests.** `lead_grows_for_an_executor_that_acknowledges_each_grant_after_a_fixed_delay` and `lead_stays_short_for_a_slow_executor_that_acknowledges_whole_grants`.

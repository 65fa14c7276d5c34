# 245: a repeated rewind forgot the heavier chain

**Found by** the model tester of the operator's tools.

**Symptom.** A rewind was killed before it reset the executor. The node started, stored the heavier headers and stalled. After a second
rewind, with the honest peer down, it committed the same fork again.

**Cause.** The record of a deep fork ends once the main log has its work. The second rewind then cut that log, and kept no trace of it.

**Fix.** Every rewind records the work of the headers that it removes, as a deep fork at its height, unless a heavier one is recorded.

**Alternative.** Resetting the executor first closes this window, but an engine that was not rolled back leads to the same state.

**Cost.** A rewind from a heavier chain to a lighter one also needs a checkpoint above its height. The stall says so.

**Tests.** `rewind_keeps_the_work_of_the_headers_that_it_removes`.

# 5505: a repeated batch sends the original that was refused at first

**Found by** the tester of the payment endpoint, on real processes.

**Symptom.** In the batch A(x), B(x, y), C(y), the full node refused A as not final. The client repeated the batch after a block, and both A and C were committed.

**Cause.** The endpoint refuses an original in a repeated batch only if the log has it, and the log lacked A.

**Fix.** The acknowledgment of B first logs each earlier conflict in its batch as cancelled, whatever the full node has answered.

**Test.** `repeated_batch_does_not_send_the_original_that_the_full_node_refused_at_first`.

**Cost.** A refused original takes an entry of the log.

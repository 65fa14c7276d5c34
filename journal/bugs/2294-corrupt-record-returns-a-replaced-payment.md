# 2294: a corrupt record returns a replaced payment

**Found by** a model tester on real processes.

**Symptom.** One bit flips in the record of a replacement in `payments.wal`, and the mempool lacks that replacement. After a restart the sidecar logs one warning, and replays the original.

**Cause.** That record was the only copy of the replacement, and the only evidence that the original is replaced.

**Fix.** Each write has a second copy on other pages. The loss of both is reported, and holds each earlier payment. See [the second copy](../payment-copies.md).

**Tests.** `no_single_page_loses_a_record_and_a_repair_restores_both_copies`, `loss_of_both_copies_is_reported_and_revives_no_replaced_payment` and `file_of_release_0_5_0_opens_with_the_same_states_and_gets_copies`.

**Cost.** Twice the bytes on disk.

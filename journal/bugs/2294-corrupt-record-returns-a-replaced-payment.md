# 2294: a corrupt record returns a replaced payment

**Open in part.**

**Found by** a model tester on real processes.

**Symptom.** One bit flips in the record of a replacement in `payments.wal`, and the mempool lacks that replacement. After a restart the sidecar logs one warning, and replays the original.

**Cause.** That record was the only copy of the replacement, and the only evidence that the original is replaced.

**Fix.** Each write has a second copy on other pages. The loss of both is reported, and holds each earlier payment. See [the second copy](../payment-copies.md).

**Tests.** `no_single_page_loses_a_record_and_a_repair_restores_both_copies`, `loss_of_both_copies_is_reported_and_revives_no_replaced_payment` and `file_of_release_0_5_0_opens_with_the_same_states_and_gets_copies`.

**Cost.** Twice the bytes on disk.

## The end of the file

The evidence that a write had been synced was an empty record after it, so a truncation removed both.

**Fix.** That record is now the seal in the first two pages, which each poll after a change, and a stop, overwrite. Older releases read it as an empty record.

**No fix exists** for the records since the last seal, with one sync for each acknowledgment: a power cut before that sync can leave the same bytes, and then nothing is lost.
A second sync before each reply would cover them, but a disk that loses one synced write can lose the next too. An empty or older file is also a valid one.

**Tests.** `loss_of_the_end_of_the_file_is_reported_and_revives_no_replaced_payment`, `loss_of_the_seal_loses_no_record`, `file_without_room_for_a_seal_keeps_its_records_and_gets_one`, and the expected failure `loss_of_the_records_after_the_last_poll_is_reported`.

**Cost.** One compaction after the upgrade. The number of writes and syncs is the same.

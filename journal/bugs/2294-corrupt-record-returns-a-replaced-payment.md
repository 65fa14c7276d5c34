# 2294: a corrupt record returns a replaced payment

**Open. Found by** a model tester on real processes.

**Symptom.** One bit flips in the record of a replacement in `payments.wal`, and the mempool lacks that replacement. After a restart the sidecar logs one warning, and replays the original.

**Cause.** That record is the only copy of the replacement, and the only evidence that the original is replaced.

**Why it is open.** A corrupt record does not tell which inputs it spent. Withholding each earlier payment would lose acknowledged ones, and a kill can leave a torn write that looks the same.
A fix needs a second copy of each record, which changes the format.

**Test.** `corrupt_record_of_a_replacement_does_not_return_its_original` is an expected failure.

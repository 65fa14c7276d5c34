# 2261: a second import showed the progress of the first

**Found by** a model tester on real processes.

**Symptom.** An engine lost its state after an import, and the same process fetched the snapshot again. The status showed it as complete, with the lost `executed_height`,
and then stalled with `executor` although chunks were arriving.

**Cause.** The record of the last import outlived the state that it had produced.

**Fix.** An executor that starts empty resets that record and its last acknowledgement.

**Test.** `second_import_of_one_process_reports_its_own_progress`.

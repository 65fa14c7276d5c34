# 635: future-dated headers confirm blocks after a clock correction (open)

**Found by** the second model tester of the chain records, on real processes. Release 0.3.0 has it too.

**Symptom.** Two liars each extended the tip at 1,000 by three future-dated blocks, and left while the node's clock was a day ahead. After the correction it had committed 903, at a depth of 100. Those blocks were honest.

**Probable cause.** A correction returns only the main log's last headers to a spool. The other extension still counts as present, and enters the main log. The test shows that step; it was not traced on real processes.

**Not fixed, and not attempted in code.** A fix left to try is to compare the spools with the clock again when it steps back.

**Test.** The expected failure `corrected_clock_keeps_a_second_future_extension_out_of_the_main_log`.

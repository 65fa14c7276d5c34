# 635: future-dated headers confirmed blocks after a clock correction

**Found by** the second model tester of the chain records, on real processes. Release 0.3.0 has it too.

**Symptom.** Two liars each extended the tip at 1,000 by three future-dated blocks, and left while the node's clock was a day ahead. After the correction it had committed 903, at a depth of 100. Those blocks were honest.

**Cause.** A correction returned only the main log's last headers to a spool ([510](510-header-of-a-fast-clock.md)). The other extension still counted as present, and entered the main log.
The work rule counted every header there.

**Wrong guess.** Comparing the spools with the clock again is not enough. Two connected liars with one extension prevent its return to a spool, and 903 was committed in that case too.

**Fix.** The work rule evaluates a chain only below its headers that are ahead of the clock. A backward step of the clock also makes such headers of stored spools wait again.

**Cost.** Each evaluation reads up to 512 more headers. After a backward step of a correct clock, stored headers confirm nothing until the clock reaches them again, like new ones.

**Limit.** Only the last 512 headers are all compared. A lower future header counts if all of those are dated in the present.

**Tests.** `corrected_clock_keeps_a_second_future_extension_out_of_the_main_log` and `main_log_headers_ahead_of_a_corrected_clock_confirm_no_block`.

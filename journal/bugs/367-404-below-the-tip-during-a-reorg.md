# 367: a header below the unconfirmed tip was not found during a reorg

**Found by** a model tester, as a lead, and reproduced by its fixer.

**Symptom.** `/unconfirmed/headers/940` answered 404, although `/unconfirmed` showed the same tip at 950 before and after: 1 to 4 times in each of 8 reorgs.

**Cause.** A reorg cuts the main log, and syncs that, before the next status is published. Only a node with hidden blocks compared its reads with the status.

**Fix.** On every node, a read that finds nothing at or below the reported tip checks that the log still has that tip. If not, it waits for the next status and reads again.

**Cost.** One more read of a header for each 404 of a body that is not downloaded yet.

**Test.** `header_below_the_reported_tip_is_found_during_a_reorg`.

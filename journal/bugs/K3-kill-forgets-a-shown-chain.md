# K3: a kill forgot a heavier chain that the status had shown

**Found by** an independent model checker of the promises, and reproduced by the model tester of commits.

**Symptom.** A node that was killed as soon as it reported the honest header height committed a lighter fork after its start, in 5 of 5 runs.

**Cause.** Headers that extended the main log caused no commit record, and waited up to a second for the periodic flush.

**Fix.** A new best header that only its work selects requests a commit record, and `header_height` shows it once that is durable. A kill during that sync still loses the chain, like one just before its headers arrive (218).

**Cost.** Above the last checkpoint, up to one more commit record for each new block, and `header_height` lags by that sync.

**Test.** `status_shows_a_header_only_once_it_is_durable`. `rival_of_a_partly_valid_branch_outlives_a_restart` no longer waits for the record.
The further records change the timing of `forks` seed 8420820, which no longer shows 513 and is now an ordinary test. Two other seeds still show it.

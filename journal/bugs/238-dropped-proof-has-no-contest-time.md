# 238: the spool quota drops a proof that has used its contest time

**Found by** the model that strengthened the simulator's tests, in seed 1650 of the `full-link` profile, with a spool quota of 0. The honest peer
started its proof four times, and a lighter fork was committed after 56 s. It was not run on real processes.

**Cause.** When a branch with discarded headers wins, the others with discarded headers are dropped as possible copies. Their peers must send them again, but
kept the link time that they had used.

**Fix.** A challenger whose conflicting work had kept pace gets its whole contest time again (`handle_dropped_headers`).

**Not built.** A new deadline, as after a corrupt record. The honest chain drops branches in the same way when it wins, so every bare claim would earn a second hold.

**Cost.** Liars with real work get that time too, once the spool quota is used up; see [513](513-forks-with-work-delay-commits.md).

**Test.** `proof_that_the_spool_quota_drops_gets_its_time_again`.

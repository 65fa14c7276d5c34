# 506: nested forks keep the coordinator busy

**Found by** the model tester of header sync. 330 liars, each on a fork of the previous one, stopped all commits, with the state `synced`.

**Cause.** Fork choice walked the path of every branch, and ran once for each claim that tied with the leader. A pass took over 500 ms, which the
clock counts as a pause, so the deadline of the hold hardly came nearer.

**Fix.** Fork choice skips a branch whose tip has less work than an anchored result, without walking its path. The original script now commits
after 21 s, as its control did. The clock is unchanged: it sees only the times of its inputs, and cannot tell a long pass from a pause.

**What remains.** Those liars still took 91% of a core, on a machine with a load average of about 300.

**Test.** `fork_choice_does_not_walk_the_paths_of_lighter_forks`.

# 3409, 3907: a restore left out a mirror silently, or waited forever

- **Found by** the model testers of the operator's tools (3409) and of operators' situations (3907).
- **Symptom.** With a newer mirror that answered 503 for 7 s, a restore exited with 0 at the older one's end after 4.6 s (3409). With a mistyped directory, it never exited, and logged only `no_peers` (3907).
- **Cause.** The end of a restore reused the hold's round of dials, which lasts 4 s and on a signer covers no mirror. It had no outcome for a failed mirror.
- **Fix.** `coordinator/mirrors.rs` judges each listed mirror. A failure needs an error after the deadline, so neither a backoff nor a slow transfer counts as one. A mirror that may have newer blocks gives `mirror_left_out` and exit status 3. If none can supply the next block, the stall is `mirror_failed` and the status 1. Both quote the errors. A warning with status 0 was rejected, since a timer reads only the status.
- **Test.** `restore_waits_for_a_newer_mirror_that_fails_at_first`, `restore_of_a_signer_names_the_mirror_that_it_leaves_out`, `restore_from_unusable_mirrors_names_each_error` and `restore_beside_an_older_mirror_names_the_corrupt_body_of_the_newer_one`.
- **Cost.** One dead or lying mirror in the list turns status 0 into 3. An outage of all mirrors ends `--exit-at-tip` after 10 s at the start, and after 30 s later; repeating the command continues.

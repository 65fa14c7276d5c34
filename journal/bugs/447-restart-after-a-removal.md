# 447: a restart after a source's removal keeps its headers

**Found by** the model tester of the final fixes, on real processes. Release 0.3.0 stalls too.

**Symptom.** A reload removed a source with 40 further headers, and the signer restarted before its replacement connected. It stalled with `header_unavailable` until the next block.

**Cause.** The removal stores no source ids, and the second fix of 441 takes such a record for one of 0.3.0.

**Fix.** The state "no source has this tip" of [bug 341](341-replaced-source-lowers-the-tip.md) is stored. A store of 0.3.0 lacks it, and is not cut.

**Test.** On real processes, and `restart_after_a_removal_cuts_the_extension_of_the_removed_source`.

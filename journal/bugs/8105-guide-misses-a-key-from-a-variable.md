# 8105: a signer's documented restore failed if a variable named its key

**Found by** the model tester of the fixes to the store and the commands, on real processes.

**Symptom.** It exited with 1, since the guide had emptied its `sources`. The fix of 7201 caused it, and no release has it.

**Cause.** The guide searched the config's text for `signing_key_file`.

**Fix.** It searches the output of `config check`, which has the values in effect.

**Test.** `documented_restore_ends_although_the_sources_are_unreachable`.

# 9215: the documented restore copied the payments to another directory

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** With a combining character in `data_directory`, the restore ran without `orders.toml` and `payments.wal`, and printed `OK`.

**Cause.** The guide takes the path from the table of `config check`, which escapes such a character.

**Fix.** It takes no path with a backslash from there. It then uses `CHAINSYNC_DATA_DIRECTORY`, or fails and names that.

**Test.** `documented_restore_copies_nothing_to_an_escaped_path`.

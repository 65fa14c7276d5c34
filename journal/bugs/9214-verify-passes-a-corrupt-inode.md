# 9214: `verify` printed `OK` beside a corrupt inode that stops the node

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** With one flipped bit in the inode of an obsolete version file of the ledger, `verify` passed and the node stalled with `disk_error`. It also passed with such a `checksums`, `spools` or `snapshots`.

**Cause.** `verify` read only the files with current data, and took an unreadable `snapshots` for an empty one.

**Fix.** It lists the node's directories and reads the metadata of each entry, and prints `UNREADABLE` for an error.

**Test.** `verify_fails_if_a_directory_of_the_node_cannot_be_listed`. The corrupt inodes were checked on ext4, with the tester's script.

**Open in part.** The node stalls until the filesystem is repaired, since the storage library removes that file at each open. Setting the ledger aside was rejected: that discards an intact state, and its removal would fail at the same inode. Expected failure: `ledger_starts_although_an_obsolete_version_file_cannot_be_removed`.

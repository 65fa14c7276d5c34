# 5402: a copy from before the upgrade erased bodies of the original

**Found by** the model tester of the fixes to the store.

**Symptom.** A start on a copy of `data_directory` that 0.5.0 had written erased 663 of 1,000 committed bodies. So did a copy whose original had been renamed since.

**Cause.** The fix of 3107 kept the path of the original only in the copy, where it is as old as the copy. Any error in reading the original also counted as a move.

**Fix.** Each open for writing records its data directory in the `owner` of each segment directory, and that path is checked too. An error there fails the open.

**Test.** `copy_is_refused_if_only_the_segment_directory_names_the_original`.

**The rest.** A copy still erased bodies if its original had not run at its current path with this release, or was unreadable. Both were an absence of proof, taken for ownership.

| The directory is | Now |
| --- | --- |
| Not listed | It is changed only if its `owner` names this data directory. Otherwise it is only read, as in [5401](5401-read-only-segment-disk.md) |
| Listed, and the data directory in its `owner` gives `EACCES` | The open is refused. Deleting `owner` confirms a move |

**Tests.** `copy_changes_nothing_in_a_directory_that_it_does_not_list` and `listed_directory_of_an_unreadable_original_is_refused_until_its_owner_is_deleted`.

**Cost.** A directory that was already unlisted under 0.5.0, or when the data directory was moved, is not pruned until it has been listed for one start.

**Listed directories.** The copy's own config could list the original's directory while that named no existing original: one of 0.5.0, or a renamed one. With the binary of 0.5.0 as the original, a pruned `cp -a` copy left it `DAMAGED`.
An earlier review held this impossible to fix, since a copy looks like a moved store. It does, but neither looks like the original in place, so a listed directory now needs proof too:

| Proof | Covers |
| --- | --- |
| `owner` has the path of this data directory | Every ordinary start, and a restore to the same path |
| `owner` has its device and inode | A rename |
| `commit` was born no later than each `owner` of 0.5.0 | An upgrade in place, also after a rename. A store creates `commit` before any `owner`, and a copy creates it later |
| The directory is a copy at a new path ([9802](9802-copy-in-a-container-erases-bodies.md)) | A copy of both |
| The operator has deleted `owner` | The rest |

Without proof, the open is refused if `owner` has a path. A store of 0.5.0 must open, so it only reads the directory, and writes to `segments`.

**Tests.** `copy_changes_nothing_before_the_upgrade_of_its_original`, `renamed_original_keeps_its_directories_and_its_copy_is_refused` and `restored_store_of_an_old_release_gets_its_directories_once_their_owners_are_deleted`.

**Cost.** A move of `data_directory` to another filesystem and path needs the deletion of `owner`. So does a store of 0.5.0 that was once restored, or whose filesystem has no birth times; until then its new bodies go to the disk of `data_directory`.

**Open.** A snapshot of the filesystem or its device keeps birth times and inodes, and 0.5.0 recorded no path or device. Such a copy equals its original at another mount point, and still prunes a directory that it lists.
A copy at the original's path in another container equals a restore. Expected failure: `filesystem_snapshot_changes_nothing_before_the_upgrade_of_its_original`.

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

**Open.** The copy's own config lists the original's directory, and that names no existing original. The copy then has the same bytes, config and surroundings as a store that was moved or restored from a backup, and those must open.
Birth times and inode numbers differ from the original's in all three. Refusing would refuse every upgrade from 0.5.0, whose `owner` has no path. Expected failure: `copy_is_refused_before_the_upgrade_of_its_original`.

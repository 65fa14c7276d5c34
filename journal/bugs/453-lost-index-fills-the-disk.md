# 453: the repair of a lost index needed a second copy of an archive

**Found by** the model tester of the operator's tools.

**Symptom.** A 550 MB archive on an 868 MB disk lost its `index`, and stayed in `disk_full`.

**Cause.** No page was freed while any committed entry was lost, and after `ENOSPC` an archive reopened its store only once there was
free space.

**Fix.** A segment is reclaimed as soon as every height below its seal has an entry again. An archive with unrepaired blocks reopens
its store, as a pruned node does.

**Alternative.** Freeing every page without an entry would delete the only copy of bodies that no peer may have.

**Tests.** `archive_frees_each_segment_whose_bodies_were_fetched_again` fails if no segment is reclaimed while an entry is lost.
`archive_with_unrepaired_blocks_reopens_its_store_on_a_nearly_full_disk` fails if the archive waits for free space.

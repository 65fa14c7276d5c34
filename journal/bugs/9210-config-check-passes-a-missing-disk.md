# 9210: `config check` passes a store that a start refuses

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** With the disk of a used segment directory unmounted, it printed "the config is valid", and the start exited.

**Cause.** It ignored every error of the store's open but another chain. And an open beside a running node accepts a missing directory, so that an export survives the loss of a disk.

**Fix.** It asks the store to refuse such a directory, and ignores only an absent store and I/O errors.

**Limit.** It takes no lock and opens nothing for writing, so it does not make a start's checks of [who owns a segment directory](5402-old-copy-erases-bodies.md).

**Test.** `changes_of_the_list_lose_nothing_and_a_lost_directory_is_fetched_again`.

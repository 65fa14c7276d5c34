# 2269: a reload that removed the signers let a removed source confirm a fork

**Found by** a model tester on real processes.

**Symptom.** A follower stored the headers of a heavier fork. One reload removed its `signers` and changed its lists, and it committed that fork, which neither config confirmed.

**Cause.** A reload is several events. The new anchor applied with the old `mirrors` and `sources`, and since the fix of [2268](2268-reload-lists-no-source-for-a-moment.md) with the old `peers` if those were more.

**Fix.** The old `peers` stay only if another list changes too. A reload that removes the signers and changes another list is refused, and needs a restart.

**What remains.** This is the second bug of that sequence, so one atomic event should replace it. Until then, a source that a reload removes can confirm for a moment under the new anchor, which matters if that reload also removes a checkpoint.
That case is derived from the code, and was not reproduced.

**Test.** `reload_refuses_to_remove_the_signers_and_change_the_mirrors_at_once`.

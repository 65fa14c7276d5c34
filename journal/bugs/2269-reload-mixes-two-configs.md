# 2269: a reload that removed the signers let a removed source confirm a fork

**Found by** a model tester on real processes.

**Symptom.** A follower stored the headers of a heavier fork. One reload removed its `signers` and changed its lists, and it committed that fork, which neither config confirmed.

**Cause.** A reload is several events. The new anchor applied with the old `mirrors` and `sources`, and since the fix of [2268](2268-reload-lists-no-source-for-a-moment.md) with the old `peers` if those were more.

**First fix.** The old `peers` stayed only if another list changed too, and a reload that removed the signers and changed another list was refused. The model tester of commits then got a fork committed with one reload that removed a liar and a checkpoint, in 5 of 5 runs.

**Fix.** One `Reload` has the addresses, sources, mirrors, anchor and signing key. The coordinator checks the resulting config as a start would, applies it in one call, and replies.
That replaced four events, the query for the anchor, the longer list of peers, the refused combination and the deferred key. A storage fault merges the pending reloads into one.

**Cost.** A library call that would leave a signer without `signers` or sources is now refused, where it used to apply until the next storage fault.

**Test.** `reload_between_two_configs_confirms_nothing_that_neither_confirms` has 49 pairs of configs, and `refused_reload_changes_no_setting` the refusals. Both need the new call, so the failure on the old code is that of the tester's script on real processes.

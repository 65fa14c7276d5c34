# 231: replacing another signer's key ended `signer_conflict`

**Found by** a model tester of the core, on real processes.

**Symptom.** A deceived signer had stalled at 210. The operator replaced the key of a lost signer, and the deceived one became ready at the forged height 260.

**Cause.** Any change of the keys cleared the conflict. The first fix, for bug 206, kept it only if every key of the contradicting quorum stayed,
which with two of three is false for either of the other keys.

**Fix.** A conflict with the node's own blocks lasts while one key of that quorum is listed. Once they are fewer than a quorum, it also ends when a
listed quorum or a checkpoint covers the node's chain above the fork.

**Considered and not built.** Ending it only by such a signature. After two stolen keys had stalled every signer, none would sign again, and replacing
those keys would no longer be a remedy.

**Test.** `conflict_outlives_a_restart_until_the_keys_of_its_quorum_are_removed` in the core's adversary tests.

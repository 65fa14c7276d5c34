# 269: a cut after corruption let a lighter fork be committed

**Found by** the model tester of the fix of bug 255. Release 0.3.0 has it too.

**Symptom.** A node had stored 3,000 honest headers, and committed about 100. One record at 2,750 failed its checksum, and for 4 s only the peer of a
lighter fork was up. The node cut its log, committed the fork up to 2,890, and stalled with `deep_fork`. With stale records of that fork, an honest peer did
not help either: the cut moved its pin to a stale block, so its claim looked like an extension and held nothing.

**Cause.** Three paths dropped corrupt uncommitted headers and kept no trace of their work: an abandoned repair, a range longer than one reply, and a
corrupt end of the log at start. A rewind (245) and an unreadable page (445) already recorded it.

**Fix.** All three record the removed work as a deep fork, so the work rule commits nothing until the main log has as much. A sibling with equal work
is enough. The first two use the irreversible or the trusted height as the fork, since the kept records may be stale. Recovery uses the
commit record's limit and work, and so also notices an end that is stale. Signers keep their sources' tips instead, and followers make no fork choice.

**Cost.** If no peer has the lost chain any more, commits wait until another has its work, or for a checkpoint.

**Gaps of this fix.** [281](281-crash-after-a-cut-forgets-the-work.md), [282](282-checkpoint-ends-the-wait-for-lost-headers.md),
[283](283-corrupt-header-at-a-checkpoint.md), [287](287-signer-forgets-lost-headers.md) and [288](288-wrong-keys-cut-intact-headers.md).

**Tests.** The three `*_keeps_the_work_of_the_removed_headers` tests.

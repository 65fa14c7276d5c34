# 7201: the documented restore never ended on a node with `sources`

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** A node without signers whose `sources` were unreachable committed the mirror's last block, and then stayed in `header_unavailable`.

**Cause.** The guide emptied `peers` and left `sources`, which had been a key of signers only.

**Fix.** The guide empties `sources` too, except on a signer, which cannot start without them ([8105](8105-guide-misses-a-key-from-a-variable.md)).
Ignoring unanswered sources on every node was rejected: `--exit-at-tip` could then exit at a mirror's end just before a source connects.

**Test.** `documented_restore_ends_although_the_sources_are_unreachable`.

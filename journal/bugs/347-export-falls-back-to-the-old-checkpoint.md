# 347: a follower's export ended at its old checkpoint

**Found by** the model tester of the operator's tools.

**Symptom.** With a slow executor, every export succeeded and held nothing new. At a live tip, 19 of 300 did.

**Cause.** The signatures were above the committed block, and a snapshot of the store shows no header there, so they counted for
nothing.

**Fix.** The export follows the links in the header file from the committed block up to the signed one. A concurrent reorg can only
break that chain.

**Tests.** `export_covers_the_commits_below_a_signed_header`.

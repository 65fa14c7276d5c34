# 8103: `anchor export --api` refused a long anchor

**Found by** the model tester of the fixes to the store and the commands, on real processes.

**Symptom.** Above about 85,000 checkpoints, it said that the reply was not from a chainsync API.

**Cause.** The HTTP library limits a reply to 10 MiB by default.

**Fix.** The limit is 32 MiB.

**Test.** `anchor_of_nearly_the_greatest_length_is_exported_through_the_api`.

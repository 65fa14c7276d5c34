# 486: Saved payments exceed the limit on RSS

**Found by** the model tester of the second fix of [128](128-save-misses-a-slow-reorg.md), which made it worse. It was in no release.

**Symptom.** One reorg with 45,000 waiting payments took the peak RSS to 109 to 115 MiB, against a limit of 93. Without the copy it was 85 to 89 MiB.

**Cause.** The save and the copy held ids, parents' ids and transactions as hex strings, about 500 bytes for a payment of 100. A save that was too large was also repeated.

**Fix.** They are binary, and the parents are parsed when needed. A save that is too large is not repeated. Three reorgs now reach 81 MiB.

**Test.** `saved_transaction_is_binary_in_memory_and_hex_in_json` checks the representation. The RSS was measured with the tester's script.

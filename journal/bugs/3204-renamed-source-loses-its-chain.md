# 3204: a signer forgot the chain of a source that was still listed

**Found by** the model tester of commits.

**Symptom.** `sources` had one server by address and by name. After it went down and the address was removed, the signer committed and signed a lighter fork. Adding `native://` to an item had the same effect.

**Cause.** A chain was recorded only for the first item with the peer's address, under a hash of the item's whole text.

**Fix.** It is recorded for every such item, under a hash without the scheme. The hash with the scheme, which 0.5.0 stored, still counts as listed. A reload that removes an item copies its records to each remaining item with a common address.
A name that is added in the same reload has no address yet, so that is still the removal of a source.

**Test.** `source_keeps_its_chain_under_another_item`, `source_keeps_its_chain_when_its_scheme_changes`.

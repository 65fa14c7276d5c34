# 3208: a server that had left a source's name stayed a source

**Found by** the model tester of commits, on real processes.

**Symptom.** Twelve minutes after the name had moved, a signer committed and signed blocks that only the old server had.

**Cause.** Each answer renewed every connected address, whether it had that address or not.

**Fix.** Only an answer that has an address renews it. The connection ends when the address expires.

**Cost.** A name server that omits an address from all answers for 10 minutes ends a working connection.

**Test.** `connected_address_expires_once_its_name_omits_it`.

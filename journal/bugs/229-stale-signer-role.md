# 229: after a reload had removed the signer role, a lighter fork was committed

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** A signer became a standalone node by a reload. A later reload added a liar and a distant honest peer, and the node committed the
liar's fork before the honest peer had answered.

**Cause.** The reload changed the key in `signatures`, but not in the config that the connector reads. The hold therefore still awaited only
sources, of which there were none. A node that was promoted by a reload likewise reserved no slots for its sources.

**Fix.** The reload updates both.

**Test.** `former_signer_waits_for_the_first_dial_of_each_listed_peer` in the core's adversary tests.

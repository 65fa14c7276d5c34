# 5103: payments lose their witnesses

**Found by** the model tester of the clients, on real processes.

**Symptom.** With `rpcserialversion=0`, no SegWit payment left, and logged ancestors were invalid.

**Cause.** `getrawtransaction` omitted the witnesses, which the id does not cover.

**Fix.** A transaction without witnesses, whose inputs look as if they need one, is completed from the verbose reply and checked against its `hash`. MWEB data and the bytes of `gettransaction` are not restored.

**Tests.** `payments_keep_their_witnesses_although_the_full_node_omits_those_from_its_replies`.

**Cost.** With that setting, one more call for each transaction.

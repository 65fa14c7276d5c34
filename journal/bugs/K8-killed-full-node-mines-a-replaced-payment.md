# K8: a killed full node mines a replaced payment

**Open. Found by** a model reviewer of the records; the model tester of the sidecar showed it on real processes.

**Symptom.** After A(x), B(x, y) and C(y), a kill makes the full node load A from `mempool.dat`. It mines A beside C.

**Why it is open.** The full node can mine, or relay to ordinary peers, before the sidecar runs. No call removes a transaction, and once the mempool has C, it refuses the replay of B that would evict A.
`-persistmempool=0` avoids it, unless a wallet of the full node has A.

**Test.** `killed_full_node_does_not_mine_a_replaced_payment` is an expected failure.

# 201: staged blocks were irreversible

**Found by** the model testers of the clients, of the headers and of the operator's tools.

**Symptom.** Behind a slow or absent executor, a node verified a heavier chain, reported `deep_fork`, and then committed 250 blocks of
the lighter one. The `rewind` that the stall advised was refused, because its height was above the committed one.

**Cause.** Each commit record released every written block within the limit, up to `staging_quota` above the executor. `released` had
two meanings: "the executor may have this", which binds fork choice, and "this may be committed", which was the floor of the limit.

**Fix.** It keeps only the first meaning.

- The release leads the executor by about a second of measured execution, and does not rise without an executor.
- Grants and commits stop at the current limit. That falls to the committed height in a conflict, at a start and with a new anchor.
- If released blocks leave the limit, the executor is restarted. Each new position lowers `released`, also the large one of a 0.3.0 store.
- `rewind` accepts a released height, and then keeps the committed one. It also accepts the height of the recorded fork, since a
  model tester found that the command could not be repeated once it had lowered `released`.

**Alternatives.** The rate is measured over busy time: over wall time, a slow sync or a sparse `ACK` would shrink the lead that causes
the idleness. A first lead of 16 blocks hung three tests whose engines take 30 to 40 blocks before they answer, so it is 64.

**Cost.** Simulated time to tip, three seeds each, before and after: `main_1gbit` and `main_execution_bound` are unchanged,
`main_10gbit` takes up to 0.04 s more of 64.5 s, and `small_blocks_bitcoin` up to 0.09 s less of 18 s. The first version
[starved engines with rare `ACK`s](438-lead-shrinks-for-rare-acks.md). A fork below blocks that the executor has persisted is still a `deep_fork`.

**Tests.** `release.rs` in the simulator's and the core's tests, and `rewind_accepts_a_height_that_only_the_executor_has`.

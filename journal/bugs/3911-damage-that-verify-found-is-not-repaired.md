# 3911: the remedy for `DAMAGED` repaired nothing

- **Found by** the model tester of operators' situations.
- **Symptom.** After `verify` had printed `DAMAGED`, `run --exit-at-tip` beside an archive exited with 0 after 0.1 s, and the damage stayed.
- **Cause.** `verify` stored nothing, and the node's own scan takes days on a large store.
- **Fix.** `verify` writes the listed heights to `damage.json`, where a node keeps its unfinished repairs. If there are more than it lists, it adds their range, and the store is incomplete until the scan has passed it. An option of `run` for a full scan was rejected: it reads 2 TB again to learn what `verify` knew.
- **Test.** `run_after_verify_ends_once_the_reported_damage_is_repaired`.
- **Cost.** `verify` writes one file to a damaged store, and warns if it cannot. With over 20 damaged blocks, the node is unready while it scans their range at a quarter of the disk's rate. Release 0.5.0 ignores a file with such a range.

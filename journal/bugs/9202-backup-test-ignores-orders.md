# 9202: the test of a backup ignored the stored orders

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** After a `fleet add-checkpoint` above the backup's headers, `verify --mirror` printed `OK`, but the restore exited with 1. It also passed a mirror whose chain an order excluded.

**Cause.** Since the fix of 8602, the restore has `orders.toml`, and `verify --mirror` did not read it.

**Fix.** It requires a restore both with and without the orders, as `export` does, since they may be lost with the disk. The guide's restore runs it after it has copied the orders.

**Test.** `documented_commands_apply_the_orders_to_the_mirror`.

**Cost.** After an order, older backups are `INCOMPLETE` until the next export. A user who may not enter the data directory gets an error, which names the way to verify without the orders.

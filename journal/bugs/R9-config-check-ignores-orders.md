# R9: `config check` accepted a config that prevents a start

**Found by** the model review of release 0.5.0.

**Symptom.** A checkpoint of the config contradicted `orders.toml` or a committed block. `config check` passed, and the next start failed.

**Cause.** The command had its own copy of a part of the checks.

**Fix.** The command, a start and a reload call `validate_config`. The command also compares the checkpoints with a snapshot of the store, which the node does by itself in the other two.

**Tests.** `config_check_refuses_a_checkpoint_that_contradicts_an_order_or_a_commit`.

# 5105: `Config::new` ignored the confirmation depth of the chain

**Found by** the model tester of the clients.

**Symptom.** An embedded node committed at a depth of 100 on a chain whose default is 288.

**Cause.** Only the daemon's settings asked the chain.

**Fix.** `Config::new` sets `Config::CHAIN_DEPTH`, which the node replaces by the chain's default. An `Option` would have broken every program that sets the field.

**Test.** `config_without_a_depth_takes_that_of_the_chain`.

# 328: `status` reported another node of the host

**Found by:** the second model tester of the operator's tools.

**Symptom:** In the directory of a stalled second node, `status` printed the first node's `synced` and exited with 0.

**Cause:** `status` and `invalid-blocks clear` did not read the config.

**Fix:** Without `--api`, both use the config's `api_address`. Without a config they use the default, and say so if the
config exists but cannot be read.

**Test:** `commands_reach_the_api_address_of_the_config`.

The model tester of this fix found that a misspelled `--config` selected the default address. It is now an error.

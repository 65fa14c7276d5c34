# 227: a failed `init` left a valid config without signers

**Found by:** the second model tester of the operator's tools.

**Symptom:** On a full disk, `init --signer` left the first 4,096 bytes. They passed `config check`, and a second `init`
refused to replace them.

**Cause:** The file was written in place.

**Fix:** Configs, exported anchors and keys are written to a temporary file, synced, and then given their name, by one
function.

**Attempts and limits:** Removing the file after an error, as the first version of `anchor export --output` did, does not
cover a kill.

**Test:** `init_that_cannot_write_the_whole_config_leaves_none`.

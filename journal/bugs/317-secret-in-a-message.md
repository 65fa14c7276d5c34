# 317: a fleet key in place of its path was logged

**Found by:** the model tester of the operator's tools.

**Symptom:** `CHAINSYNC_FLEET_KEY_FILE` set to the content of the file gave an error with the whole secret.

**Cause:** Only `signing_key_file` and `anchor.signers` were guarded. The test showed that other keys quoted a secret too,
`chain` first.

**Fix:** Each input is checked before anything can quote it: the arguments, the variables, the message of the TOML parser,
and every value of the parsed config. A missing key file whose name is 64 hex digits is not quoted either.

**Attempts and limits:** A secret without its label, in a key that is not a key file, cannot be told from a hash.

**Test:** `secret_in_place_of_any_value_is_never_shown`, which tries every key and its variable.

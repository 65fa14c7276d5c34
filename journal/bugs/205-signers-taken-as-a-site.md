# 205: `signers` below `[sites]` was taken as a site

**Found by:** the model tester of the operator's tools.

**Symptom:** With `signers = [...]` appended to the config of `init --site`, `config check` passed, and the node committed an
unsigned fork.

**Cause:** `[sites]` is the only table with free names, and a public key passed as a host name.

**Fix:** A site cannot have the name of any config key, in any letter case, and the error says where the key belongs. A label
of a host name has at most 63 characters, as in DNS, which also catches keys under a misspelled name. Cost: a site that has
the name of a key must be renamed.

**Attempts and limits:** Moving `[sites]` above `[anchor]` in the template would leave every existing config exposed. Either
check alone misses a case: `signer = [...]`, or a truncated key.

**Test:** `config_key_below_the_sites_table_is_refused`.

# 226: replacing a key lowered the quorum of `anchor_file`

**Found by:** the second model tester of the operator's tools.

**Symptom:** With `signer_quorum = 3` in `anchor_file` and one key replaced in the config, two signatures committed a block.

**Cause:** When the lists differed, the merge returned before it had read the file's quorum.

**Fix:** The file's quorum applies unless the config sets one, or a majority of the config's keys is more. If it exceeds the
number of keys, the config is refused.

**Attempts and limits:** Inheriting it always would refuse a working config that has grown from two of three keys to five.

**Test:** `other_keys_in_the_config_keep_the_higher_quorum_of_the_anchor_file`.

# 312: a reload reported the wrong result

**Found by:** the model tester who replayed public bug reports, and the model tester of the operator's tools.

**Symptom:** In a directory whose name is not UTF-8, a reload was applied and reported as failed. One that added `[sites]`
gave no warning.

**Cause:** The comparison of keys serialized paths, could fail, and ran after the changes. It visited only the keys of the
old config.

**Fix:** The comparison cannot fail, and visits both configs. Both key files are read before the first change. Environment
variables had the same failure; they are now applied before paths are resolved.

**Attempts and limits:** Lossy serialization alone would have been wrong: overrides deserialize the document again, which
would have changed the path of the store.

**Test:** `reload_and_overrides_work_in_a_directory_whose_name_is_not_utf8`,
`added_and_removed_sites_are_named_as_needing_a_restart`.

# 5703: a restore neither exited nor stalled if the store and the mirror had the same header corrupt

- **Found by** the model tester of the fixes to restores and the API.
- **Symptom.** `run --exit-at-tip` stayed `syncing`, and fetched the header again every 4 s.
- **Cause.** A reply that completes no repair is no error of the mirror, so `find_mirror_failure` took it for one that has sent all that it has.
- **Fix.** A connected mirror has failed if a header repair has not advanced for 30 s, plus up to 120 s of answered reads. The start of a repair and a longer survey count as progress. Otherwise a repair that starts after 30 idle seconds, or a long one, would end the restore at once.
- **Test.** `restore_names_the_header_that_is_corrupt_in_the_store_and_in_the_mirror`.

# 4106, 4107: a lying mirror's catalogs took the link, and its manifest took memory

**Open in part.**

- **Found by** the model tester of lying peers.
- **Symptom.** Catalogs padded to 2 MiB, read 32 at a time, stopped commits for 40 s on a link of 10 Mbit/s (4106). A string of 2 MB in each of five manifests took RSS to 176 MiB against a bound of 128 (4107).
- **Cause.** No reply accounts for a catalog, so neither the congestion controller nor the waste account saw it. `serde_json` quotes a whole string in its error.
- **Fix.** A catalog has at most 128 KiB, and a mirror reads one at a time. A document with a string of over 4 KiB is refused before it is parsed. The bytes of manifests, catalogs, offsets and searches are still charged to no account.
- **Polls.** A mirror could also change a manifest of 2 MiB at each poll, once a second. The next poll now waits 1 s for each 128 KiB of documents, up to 20 s (`long_manifest_delays_the_next_poll`). Reconnects have their own backoff, and the other reads follow only the node's requests.
- **Test.** `padded_catalog_is_not_read`, `longest_catalog_is_within_its_limit` and `long_string_is_refused_before_it_is_parsed`. `unusable_manifest_is_charged_as_waste` is expected to fail.
- **Cost.** A search for a fork takes one round trip for each catalog that it needs, of which there is one for about 300 GB.

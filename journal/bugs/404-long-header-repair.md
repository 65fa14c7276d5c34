# 404: over 2,000 corrupt headers were never repaired

**Found by** the model testers of the store and of the operator's tools. With 1 MiB of `headers` zeroed, the node looped in
`disk_error`. With the file truncated, it did not start.

**Cause.** A repair was one reply that ends with a known hash. A longer range was returned as an I/O error.

**Fix.** A longer range is first surveyed: the node fetches it reply by reply, and keeps only the last hash of each. Once a survey
reaches the known hash, those hashes are proven, and each part is repaired as before. Only the longest survey continues at once.
After one has failed, all do, so that a liar cannot keep the lead.

A spool would save the second transfer, but needs disk space for each peer that is asked.

**Cost.** Such a range is downloaded twice, one reply at a time.

**Tests.** `corrupt_headers_are_repaired_beyond_the_length_of_one_reply`.

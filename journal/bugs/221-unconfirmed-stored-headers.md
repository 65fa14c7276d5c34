# 221: a signer committed stored headers that no source had confirmed

**Found by** a model tester of the core, on real processes.

**Symptom.** A signer with a liar's headers in its main log started while its source was down. It committed 150 forged blocks, with bodies from a
peer that was no source.

**Cause.** Its committed block was below `min_chain_work`, so no candidate met the anchor. The commit limit then fell back to the main tip,
and applied the work rule to that.

**Fix.** It falls back to the confirmed tip.

**Cost.** Such a signer commits nothing until a source's chain meets the anchor. The simulator's
`source_that_confirms_the_stored_headers_of_a_signer_does_not_end_its_stall` depended on the bug: it expected commits from a source with 200 of 500
headers, below `min_chain_work`. It now expects the stall to last, and to end with a commit once the full source returns.

**Test.** `restarted_signer_below_min_chain_work_commits_no_header_that_no_source_has_confirmed` in the core's adversary tests.

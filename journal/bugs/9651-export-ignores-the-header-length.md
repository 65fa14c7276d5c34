# 9651: `export` does not compare the manifest's `header_length`

**Found by** the model tester of the operator's tools, as a lead: the command panicked on a manifest with a corrupt `header_length`.

**Cause.** It compared only the genesis hash, and then cut the chain's headers by the manifest's length.

**Fix.** It refuses that manifest as invalid, and changes nothing.

**Test.** `mirror_of_another_branch_or_chain_is_refused_and_unchanged`.

# 332: an invalid mark turned off the anchor check of `verify`

**Found by** the model tester of the operator's tools. `verify` printed `OK` for a fork that no anchor covered.

**Cause.** A block that fails execution is removed with the headers above it, which may be those that met the anchor. `verify`
therefore skipped the check for any store with such a mark above its commits.

**Fix.** The exemption is gone. The result is `UNANCHORED`, and names the mark.

**Cost.** An honest store whose only anchored branch failed execution is `UNANCHORED` until it has another.

**Tests.** `verify_names_the_invalid_block_that_cut_off_the_only_anchored_branch`, which replaces the test that required the
exemption.

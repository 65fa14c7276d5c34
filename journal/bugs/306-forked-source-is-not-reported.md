# 306: a signer whose source had left the signed chain reported nothing, and signed on

**Found by** the model tester of signed fleets, on real processes.

**Symptom.** The signer was `syncing` with no stall code in 60 of 60 samples, and signed 60 more blocks.

**Cause.** The fork was reported only as the reason for a timeout, and the signatures of the other two kept commits going. Even then,
`header_unavailable` came first. Signing did not look at it at all.

**Fix.** The fork is reported after 8 s whether or not commits go on, as missing heartbeats are, and before any lesser reason. While it
lasts, the signer names no block and signs none, as in any other `deep_fork`.

**Cost.** Such a signer no longer helps a quorum, which is what the docs promised.

**Test.** `signer_whose_source_has_left_the_signed_chain_says_so_and_stops_signing_while_it_grows` in the core's adversary tests. The original
case now has `deep_fork` in 60 of 60 samples, and no new signature.

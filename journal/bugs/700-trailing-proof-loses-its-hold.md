# 700: a proof that trailed along the best chain lost its hold

**Found by** the simulator: seed 300 of `full-link` put the commit limit on a fork.

**Cause.** Liars that share most of the honest chain overtook the honest proof, which then had 4 s to find a fork that was hundreds of headers higher.
Body requests delayed its headers meanwhile.

**Fix.** Each advance along the best chain renews those 4 s, and the peer is protected as a challenger during them.

**Test.** `slowed_proof_that_has_not_reached_its_fork_keeps_its_hold`.

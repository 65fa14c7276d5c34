# 700: a proof that trailed along the best chain lost its hold

**Found by** the simulator: seed 300 of `full-link` put the commit limit on a fork.

**Cause.** Liars that share most of the honest chain overtook the honest proof, which then had 4 s to find a fork that was hundreds of headers higher.
Body requests delayed its headers meanwhile.

**Fix.** The 4 s ran while the pin was within `confirmation_depth` of the tip and held no block. An advance along the best chain now renews them
in that position, and the peer is protected as a challenger during them.

**Attempts.** Protection alone still fails the seed. The first fix renewed the time at any advance, so a liar that dripped known headers held commits
beyond the deadline (`known_or_cheap_headers_do_not_lengthen_a_contest`).

**Test.** `slowed_proof_that_has_not_reached_its_fork_keeps_its_hold`.

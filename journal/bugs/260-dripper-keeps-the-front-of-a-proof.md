# 260: a liar that dripped the honest branch kept its front

**Found by** the simulator, in seed 90058 of `forks` and of `slowest`. The model that fixed it showed it on real processes, in 2 of 2 runs.

**Symptom.** On the Bitcoin protocol, an honest peer that needed 15 s lost to a lighter fork at the deadline. After its first batch it got only probes.

**Cause.** A liar had sent the first batch of the honest chain a little sooner, and so was asked for the next. It dripped that at one header a second. The front is duplicated only
to a peer that is 1.5 times as fast, and the liar's arrival was estimated from its last batch, whatever its current reply brought.

**Fix.** On a competing branch, a reply that is over 1 s old counts with its own rate, if that is lower (`locator.rs`). That run now commits the honest chain after 15.5 s.

**Cost.** On a full link, a slowed honest reply can be duplicated sooner. The existing fan-out bounds that.

**Test.** `liar_that_drips_the_honest_branch_does_not_keep_its_front`.

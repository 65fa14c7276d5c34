# 512: a follower among hundreds of liars stayed `syncing` for over 30 s

**Found by** a simulator sweep, in one of about 120,000 `follower` seeds, whose number was not recorded. `waste.md` describes an
earlier search, and the fix of one cause.

**Not reproduced.** With the profile changed to draw 500 to 1,000 addresses in every seed, seeds 3000 to 3123 kept every rule,
including that a node reports a stall within 30 s. That is far too few seeds to exclude so rare a failure. By reading, a body that is
arriving, or a hold, delays the stall by at most 25 s after the last progress.

Seed 1000 of that sweep failed another rule, and was not traced: 140 kB stayed reserved without any peer.

**Fix and test.** None. The simulator checks the rule in every seed.

# 2010: a downgraded signer inherited the hold flag

**Found by** the model tester of the second fix for [2005](2005-follower-confirms-a-held-fork.md), which caused it.

**Symptom.** A signer's fast clock was corrected, and the signer was downgraded to 0.3.0. It then held a fork. Its follower had the bodies from a liar, and a client with the same depth committed 950 blocks of that fork.

**Cause.** The wrong guess that 0.3.0 never sets bit 31 of `sequence`. It counts on from its last heartbeat that a peer returns, until its clock passes that heartbeat's second. Bit 31 stayed set, and the flag in bit 0 alternated.

**Fix.** The tester's proposal. The flag is bit 16, and counts only if all lower bits are clear. A heartbeat expires after a minute, long before 0.3.0 could carry into bit 16.

**Cost.** None. The earlier layout was never released.

The flag and its test were later deleted with relayed holds.

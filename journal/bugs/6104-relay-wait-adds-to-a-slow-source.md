# 6104: the relay's wait and a slow source add up to over 30 s

**Found by** the model tester of the latest fixes, on `b6e54cd8`, before any release.

**Symptom.** With checkpoints 16,384 blocks apart, a member that supplied nothing, and a source that needed 19 s for those headers, 4 of 10 runs had a commit gap over 30 s.

**Cause.** A stuck relay went on importing from the source that the lone scheduler was asking for the same headers.

**Fix.** A stuck relay imports nothing. Eight runs of the finder's script then had gaps of 24.8 to 26.9 s, against 20 to 22 s without the relay.

**Test.** None in the project. The finder also saw 33 to 45 s beside 16 members that each need 10 s for a segment, and 27 to 32 s without the relay; that case has not been run again.

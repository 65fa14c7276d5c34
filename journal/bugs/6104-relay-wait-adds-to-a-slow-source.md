# 6104: the relay's wait and a slow source add up to over 30 s

**Found by** the model tester of the latest fixes, on `b6e54cd8`, before any release.

**Symptom.** With checkpoints 16,384 blocks apart, a member that supplied nothing, and a source that needed 19 s for those headers, 4 of 10 runs had a commit gap over 30 s.

**Cause.** A stuck relay went on importing from the source that the lone scheduler was asking for the same headers.

**Fix.** A stuck relay imports nothing. Eight runs of the finder's script then had gaps of 24.8 to 26.9 s, against 20 to 22 s without the relay.

The finder also saw 33 to 45 s beside 16 members that each need 10 s for a segment. A rebuilt form of that case gave 25.5 to 27.1 s in six fleets on processes, before and after the fix of 7004,
and 9 to 13 s in the simulator. So it has no test.

**Test.** `stuck_relay_imports_nothing_from_a_barely_adequate_source`: 22 to 23 s, and 25 to 29 s without the fix and that of 7004.

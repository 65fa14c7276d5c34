# 4105: one member made a node at the tip fetch its next block one piece per round trip

**Found by** the model tester of lying peers, on release 0.5.0.

**Symptom.** A distant source needed 16.5 s for a block. Beside a member that announced one valid piece every 0.5 s, the commit gap was 37 s.

**Cause.** Each piece that entered the site restarted the wait before `TipRelay` asks a source. Only the duplicates of the head run then reached
the source, one piece at a time. `HeadDeadline` ended the relaying only after 5 s without a piece, which those very pieces prevented.

**Test.** `member_that_announces_pieces_slowly_does_not_stop_commits` is expected to fail.

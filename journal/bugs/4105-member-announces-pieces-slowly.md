# 4105: one member made a node at the tip fetch its next block one piece per round trip

**Found by** the model tester of lying peers, on release 0.5.0.

**Symptom.** A distant source needed 16.5 s for a block. Beside a member that announced one valid piece every 0.5 s, the commit gap was 37 s.

**Cause.** Each piece that entered the site restarted the wait before `TipRelay` asks a source. Only the duplicates of the head run then reached
the source, one piece at a time. `HeadDeadline` ended the relaying only after 5 s without a piece, which those very pieces prevented.

**Fix.** At the tip, `HeadDeadline` also ends the relaying once the block is older than its hedge delay, whatever has arrived. Ordinary assignment then pipelines the requests.

**Rejected.** A separate wait for each block in `TipRelay`. The member could then announce pieces of the next block itself, as the test does.

**Cost.** A site that needs longer than the hedge delay to spread a new block, at least 6 s, asks its sources for the rest.

**What remains.** During a download, pieces still postpone the deadline, and `fallback` judges the members' rate. No test shows a stall there.

**Test.** `member_that_announces_pieces_slowly_does_not_stop_commits`.

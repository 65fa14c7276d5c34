# 510: a header that a fast clock accepted stalls the node

**Open in part.**

**Found by** the model tester of header sync. The clock was a day ahead for 3 s, and a liar had one block dated 20 h ahead. The node then
reported `clock_behind` on a correct clock, also after a restart.

**Cause.** A header in the main log was never compared with the clock again.

**Fix.** If the main tip is ahead of the clock, and at least half of the sources near the tip lack those headers, they return to a spool as future
headers. That is limited to `confirmation_depth` headers above the irreversible height. Doing it unconditionally was not built, because a
clock that is now behind would then move the honest chain to a spool, which a restart deletes.

**What remains.** A heavier chain whose bodies are withheld, or that is dated ahead, stalls the node until a checkpoint excludes it. Neither can be
fixed safely. The first is also what a node sees when the honest chain's peers are cut off, and the second when its own clock is slow. In
both, falling back would commit a lighter fork.

**Tests.** `headers_that_a_fast_clock_accepted_stall_nothing_after_its_correction`. `heavier_future_chain_of_a_liar_does_not_stop_commits` and
`heavier_chain_without_bodies_does_not_stop_commits` are expected to fail.
`withheld_bodies_equal_an_honest_chain_whose_bodies_are_out_of_reach` shows the two worlds of the first case.

# A scenario expected a ban although no peer had lied

**Found by** the full CI. `scenarios::bitcoin::main_job` ended with no banned peer, and so did 1 of 32 runs of `df5dd19d`.

**Cause.** Both corrupt peers lied in 5% of a few dozen replies, and on the Bitcoin protocol the peer with the bad header is often not asked for headers.

**Fix.** One of the two corrupt peers lies in half of its replies. The other and the assertion are unchanged. 84 of 84 runs passed.

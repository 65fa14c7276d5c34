# 409: acknowledgements waited behind a write

**Found by** the model tester of the clients.

**Symptom.** With 16 MiB of credit and 50 ms for each block, commits had gaps of 52 to 55 s and the stall `executor`, although the engine sent an `ACK` every 0.11 s.

**Cause.** While the socket was full, the node read replies, but passed them on only when the frame was written. And `examples/engine.py`
acknowledged only whole frames, of up to 1,000 blocks.

**Fix.** Replies reach the coordinator from within the write. The example engine persists and acknowledges every 0.5 s in a slow frame. The
[short lead](201-staged-blocks-were-irreversible.md) also makes frames short.

**Alternative.** Returning with a partial frame needs a copy of its rest, outside the memory budget.

**Cost.** A slow example engine persists more often.

**Test.** `acknowledgement_is_committed_while_the_engine_reads_no_frame`. Its first version passed without the fix; it fails only once the socket is completely full.

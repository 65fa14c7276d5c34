# 5003: a hold of the signers made their followers unready

**Found by** the model tester of the core.

**Symptom.** While one source dripped a heavier fork, every follower of a chain with two blocks a second was `syncing` for 10 s. The signers stayed ready.

**Cause.** A holder announces no further body, but its heartbeats named the header tip. A follower counted those bodies as its own lag.

**Fix.** The tip in a synced signer's heartbeat does not rise above the last body that it serves. That also helps followers of 0.5.0, at any distance.
An exemption on the follower would reach only the signers' direct peers, because followers relay no hold.

**Cost.** None: a follower's executor and full node got no block during a hold before either.

**Test.** `signer_names_no_new_block_whose_body_it_withholds`.

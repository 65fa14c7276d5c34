# 507: three trickling liars pause honest headers below the anchor

**Found by** the model tester of header sync. With a peer that needed 18 s to the next checkpoint, the first commit took 34 s.

**Cause.** One dense liar made the honest branch a low-work one. Its exemption required its whole claim to fit in the time of a proof, though
only the headers up to the next checkpoint are needed for a commit.

**Fix.** The exemption counts up to the next checkpoint, and its time starts again at each one. The original script commits after 22.4 s.

**Cost.** A sparse liar is exempt too while it can reach that checkpoint in time. The honest branch still loses one turn of 3 s.

**Test.** `trickling_liars_do_not_pause_the_headers_up_to_the_next_checkpoint`.

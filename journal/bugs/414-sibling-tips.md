# 414: a one-block tie stopped followers

**Found by** the model testers of signed fleets and of the whole cluster, on real processes.

**Symptoms.** A follower never asked an archive whose tip was a sibling of the quorum tip, and stalled with `body_unavailable` far below it.
A follower whose only peer was a signer with such a tip lost the quorum tip, and withdrew 99 blocks.

**Causes.** A peer is asked for bodies up to its pin. The archive's tip never entered the tree and its skeleton was never requested again,
so its pin stayed at the last entry. And only followers fetched the tips that signers name, so a signer could not relay them.

**Fixes.** When the main log has passed the pin of a peer whose headers are not needed, its skeleton is requested again, for as long as that
moves the pin. Signers now fetch and serve named blocks too, outside their fork choice.

**What remains.** A node stores one body for each height, so the signer cannot relay the body of the sibling. A follower with no other peer
keeps the quorum tip and its commits, but reports `body_unavailable` after 25 s, until the next block ends the tie.

**Tests.** `follower_gets_bodies_from_an_archive_whose_tip_no_signer_names` (1,024 of 1,890 without the fix) and
`signer_keeps_the_tips_of_other_signers_for_its_followers_outside_its_chain`, in the core's adversary tests.
`follower_behind_the_losing_signer_of_a_tie_stays_ready` shows what remains, and is expected to fail.

**Why it stays open.** No change to the follower can fix it: its only peer lacks the body, and `synced` promises the bodies of the quorum tip. The signer would have to fetch, store and serve
a second body for that height, or let other signers choose its tip, which the trust model forbids. The first was not attempted.

# 246: after an outage of its sources, a signer did not wait for the honest one

**Found by** the model fixer of signers, from a tester's lead, and repeated on real processes.

**Symptom.** Both sources of a signer were cut off, while another peer stayed connected. The liar returned first, and the signer committed 90 blocks of its lighter fork.
Without the other peer it waited for the honest source.

**Cause.** The round of dials starts with the oldest outbound connection. A signer also dials other signers, whose chains it cannot choose.

**Fix.** The oldest connection to a source starts a round too.

**Cost.** The first commit after such an outage can wait 4 s for a source that stays down.

**Test.** `signer_waits_for_all_sources_after_an_outage_that_spares_another_peer`.

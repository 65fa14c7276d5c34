# 379: a signer in `deep_fork` passed `verify` after a rewind above the fork

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** With its sources on a fork at 500, a signer was rewound to 550 and ran without them. It still stalled, but `verify` printed OK and `anchor export` succeeded.

**Cause.** The commit record has one deep fork, and the summary of the rewound chain displaced that of the sources.

**Fix.** The fork of the sources is stored if it is the lower one. The other has a chain record, from which a restart restores it.

**Cost.** None is known.

**Test.** `record_of_a_rewind_does_not_displace_a_lower_fork_of_the_sources`.

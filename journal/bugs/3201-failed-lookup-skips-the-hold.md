# 3201: one failed lookup let a lighter fork be committed

**Found by** the model tester of commits, on real processes.

**Symptom.** The honest peer's name failed for one second, or one query was lost. The node committed a liar's fork before it had dialed that peer.

**Cause.** The round of dials waited for addresses. A name without one was awaited only while its lookup was pending, and only for the round's 4 s.

**Fix.** Blocks wait for a name that has never had an address: for 24 s after it is listed, also by a reload, and then in each round. It is looked up every 0.25 s meanwhile.
The wait is charged like a dial, so frequent restarts do not repeat it without end. The first answer is copied to the address book in the next pass, so no pass sees neither the name nor its address.

**Cost.** A name that never resolves delays the first commit above the checkpoints by up to 24 s after each start.

**Tests.** `blocks_wait_for_the_first_address_of_a_listed_name`, `name_without_an_address_holds_blocks_once_even_across_restarts`.

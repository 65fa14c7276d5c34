# K4 and K31: any fault that the hold did not list released a fork

**Found by** the model that listed the known bugs, from the guarantees and the journal.

**Symptom.** An honest peer that was silent for over 3 s, had no slot, or connected after the round of dials lost to a lighter fork at once.

**Cause.** The hold released every block against which no listed objection applied.

**Fix.** A block is released early only if [most listed sources confirm it](../majority.md).

**What remains.** An honest peer that is away beyond the deadline, which is [218](218-eclipse-with-enough-work.md). If the liars are more than half of the list, only the listed waits apply.

**Tests.** `honest_peer_wins_after_an_outage_of_20_seconds`, `headers_that_an_honest_node_relays_are_no_vote`, `liars_that_fill_most_slots_are_no_majority_of_a_long_list`, `name_has_one_vote_and_an_address_votes_once`.

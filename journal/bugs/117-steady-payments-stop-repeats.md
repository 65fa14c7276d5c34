# 117: Steady traffic stops every repeated announcement

**Found by** the model tester of the clients and connectors. Release 0.3.0 does not have it.

**Symptom.** At 16 new payments a second, one whose first announcement was missed was never announced again.

**Cause.** A repeat needed half of the relay's memory to be free, whatever filled it.

**Fix.** Repeats are counted by themselves, and may take half of that memory.

**Test.** `repeated_announcements_get_the_room_that_new_transactions_leave`.

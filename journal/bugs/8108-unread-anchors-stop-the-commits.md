# 8108: unread anchors took a small budget and stopped the commits

**Found by** the model tester of the fixes to the store and the commands, on real processes. The fix of 3708 caused it, and no release has it.

**Symptom.** With a budget of 13 MiB, a few clients that did not read a long `/anchor` left 7 to 18 commits in 45 s.

**Cause.** Their reservations could take 14 MB of any budget, and nothing takes them back.

**Fix.** All replies together reserve at most an eighth of the budget.

**Test.** `unread_anchor_takes_at_most_an_eighth_of_a_small_budget`.

**Cost.** Below a budget of 113 MB, a part of the longest anchors is again outside the budget: under 6 MB at 64 MiB. There, the load of 3708 peaked at 127 MiB in one run, against 118 and 119 with the whole reservation and 125 and 127 with none. So 3708 stays open for such budgets.

# 6004: a member that invents importers slows the headers

**Found by** the model tester of the header relay, on `3e05c4c0`, before any release.

**Symptom.** Three nodes took 22 to 25 s instead of 1.7 s.

**Cause.** Members took over one window every 4 s, and the window was sized by the resulting rate.

**Fix.** A member that keeps taking over volunteers for a random part of all segments. The finder's script now takes 5.3 s, so false importers still cost the wait for the first takeover.

**Test.** `members_volunteer_in_place_of_false_importers`, which fails with the fix switched off.

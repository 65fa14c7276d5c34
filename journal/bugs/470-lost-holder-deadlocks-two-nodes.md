# 470: a client and an archive held each other forever

**Found by** the model tester of signers and relays, and independently by the model developer. The fixes for [276](276-holder-restart-ends-a-peer-hold.md) and [278](278-holder-outage-ends-a-peer-hold.md) caused it.

**Symptom.** A relay sent Hold during its first dials, and was killed. Its client then reached a synced archive whose own source was down, and committed nothing in 70 s. A liar that sends one Hold and leaves does the same.

**Cause.** The client passed on the lost holder's notice without end. The archive returned it, raised to its own commit limit, and the client ignored that as an echo.

**Fix.** The height of an echo counts, as it does while the holder is connected. The original script commits after 4.1 s.

**Attempt.** Passing a lost holder's notice on for only 24 s as well opened bug 278 again, and was undone.

**Test.** `blocks_below_a_returned_notice_do_not_wait_for_a_lost_holder`.

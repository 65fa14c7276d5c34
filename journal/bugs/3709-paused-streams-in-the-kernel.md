# 3709: each paused stream kept 3.9 MB in the kernel

**Found by** the model tester of limits, on real processes.

**Symptom.** 100 paused streams had 368 MiB unsent, and now have 1 MiB.

**Cause.** Only the sockets of peers limited their unsent bytes.

**Fix.** The API's sockets use the same `UnsentLimit`, within 1/32 of the budget. A connection whose socket has blocked drains before it closes.

**Test.** `paused_streams_leave_little_in_the_kernel_and_lose_nothing`.

**Cost.** A socket without a reservation writes 8 KiB at a time. A slow client holds its slot longer.

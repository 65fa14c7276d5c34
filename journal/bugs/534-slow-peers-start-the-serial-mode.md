# 534: slow peers kept a fast one from being asked

**Found by** the model tester of the attempt at [462](462-honest-peers-fill-a-slow-link.md), which caused it. No release has it.

**Symptom.** On a fast link, slow peers started the serial mode. A fast honest peer then got no request for over 30 s.

**Cause.** Replies that start late and arrive slowly look the same from slow peers as from a slow link with a long queue.
In the serial mode, no other peer was asked, so nothing corrected that guess.

**Fix.** The serial mode is removed, and 462 is open again.

**Not finished.** Starting the mode only if header replies and handshakes are late too, and ending it for each new peer. Liars control those delays as well.

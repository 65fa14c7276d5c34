# 286: a client's restart ended the hold of a lost holder

**Found by** the model tester of signers and relays.

**Symptom.** A holder and its client were killed during the hold. The client started first, and committed the fork.

**Cause.** A peer's hold was not stored.

**Fix.** It is an entry of `hold.json`, and ends as it would have without the restart.

**Considered and not built.** Holding all stored headers above the stored commit limit at each start. That needs no file, but gives every restart the cost of [532](532-hold-of-a-liar-and-a-downloading-peer.md).

**Cost.** `Awaited` has a new variant. Release 0.3.0 ignores a file that has it, with a warning. The entry is written up to 0.25 s after the headers, and a kill in between still loses it.

**Test.** `peer_hold_outlasts_a_restart_until_a_peer_confirms`.

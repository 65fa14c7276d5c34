# 366: `/peers` named the limit of 8 connections for other errors

**Found by** a model tester, as a lead, and reproduced by the model that fixed it. The fix for [602](602-address-cap.md) caused it. No release has it.

**Symptom.** A member whose connection was cut 0.2 s after the handshake was told that it lacked the fleet key.

**Cause.** The hint followed every early close that the coordinator had not ordered, also one by the node's own connection task. And it read as the cause, although neither protocol reports one.

**Fix.** It follows only a close or a reset by a peer that is not a member. It calls a refusal possible, and names a ban too, which looks the same.

**Test.** `host_limit_is_named_for_no_member_and_no_local_error`. `close_right_after_the_handshake_names_the_host_limit` now uses a socket's real error text.

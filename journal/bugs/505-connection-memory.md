# 505: connection state lay outside the budget

**Found by:** the model tester of the wire protocols.

**Symptom:** 1,000 listed peers that each sent 8 kB of legal frames took RSS to 223 MB, against a limit of 117 MB.

**Cause:** A connection reserved 32 KiB. Unread skeletons filled its output up to 128 KiB, with four more loaded behind them. One Have allocated 32 KiB, and
announced pieces up to 16 KiB.

**Fix:**

- A skeleton is loaded only when it is the next reply and the output is short.
- Unsent control frames of any kind beyond 4 KiB, and a loaded skeleton, are reserved in 1/32 of the budget. A connection that has found no room for 3 s is closed.
- A peer's announcements beyond 2 KiB are reserved in another 1/32. Without room, only the lowest are kept.

Making skeletons wait for that share was rejected: a few dozen clients that never read could then deny them to everyone.
The original script now peaks at 90 MB.

**Cost:** For up to 3 s, a connection may hold one skeleton without a reservation. Liars that fill the share for announcements limit those of honest relays to
the next 8,192 heights and 32 incomplete bodies.

**Tests:** `unread_skeleton_is_reserved_and_keeps_the_next_ones_unloaded`, `long_output_without_memory_ends_the_connection`,
`announcements_are_reserved_or_else_cut_to_the_lowest`.

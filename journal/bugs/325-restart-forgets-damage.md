# 325: a restart forgot known damage

**Found by** the model tester of the operator's tools. A node with over 50 unrepaired blocks was restarted, and was ready with 259
failures in `verify`. The same tester's copy of a running store passed `verify` although its staged bodies were missing.

**Cause.** The unrepaired heights and the scan's position were only in memory. `verify` and the scan stopped at the committed
height.

**Fix.** Both are saved in `damage.json` at each recheck and at a stop, and loaded before the node can be ready. `verify` and the
scans also check every indexed body above the committed height.

A mere marker that keeps the node unready for a whole new scan was rejected, because that time grows with the store.

**Cost.** Two syncs per recheck, at most twice a second, while a repair or its scan runs.

**Tests.** `known_damage_is_repaired_before_a_restarted_node_is_synced` and
`damaged_staged_body_fails_verification_and_is_repaired`.

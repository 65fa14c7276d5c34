# 7801, 7802: the testbed reported abandoned peers that it had caused, or that were connected

**Found by** the checker of the release, in 2 of 6 runs of `signed_rolling_upgrade.toml` with release 0.5.0 on a busy machine (7801), and by the developer who repeated those runs on one core (7802).

**Symptom.** `HonestPeerBanned: not dialed since 0.0 s` (7801), or since a later time (7802).

**Cause.** Both are in the testbed.

- 7801: it turned `member_discovery` off only for its own build. A node of 0.5.0 thus learned a second address of each member, which bypassed the shaped links. A signed node takes an untried address for a member, and has 12 slots for those.
  If the learned addresses arrived before the outside peers' handshakes, they took the free slots, and the node had no reason to dial the rest of its list. With 150 ms to the outside peers, that showed in each of 3 runs.
- 7802: the idle time started at the last reading that showed a connection. On a saturated core the next reading came 40 s later, and a connection that had just closed counted as idle for all of that time.

**Fix.** The testbed turns the key off for every binary of release 0.5.0 or later, also for `--node-binary`. A peer records the time of each close, and the idle time starts there. The limit is still 30 s.
The three runs with 150 ms now pass, and so do four of the scenario itself, two of them together on one core, where all four runs had failed before.

**Tests.** `member_discovery_is_off_in_every_release_that_has_the_key`, `link_is_abandoned_30_seconds_after_its_last_close`.

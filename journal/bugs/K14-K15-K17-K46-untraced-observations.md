# K14, K15, K17, K46: single observations that were never traced

**Found by** the model that reviewed the records of release 0.5.0. None has a known cause, so none has a fix or an expected failure.

| Bug | Observation | Since then |
| --- | --- | --- |
| K14 | Two members with slow clocks were `synced` in one of two runs of the audit's `bitcoin_slow_fleet_clock` ([record](../independent-check.md#what-remains)) | That case passed 6 of 6 runs at `556251e5`, among them seed 72, which had failed |
| K15 | In a cold start of 300 processes on saturated cores, one node was stalled after 100 s ([figures](../../docs/performance.md)) | Not run again for this entry. The known issues list the waits on saturated cores |
| K17 | During the fault audit, a sidecar exited with 0 and an engine got a SIGHUP that the harness had not sent | The run with the SIGHUP was in a background process group, and passed in the foreground ([record](../independent-check.md)) |
| K46 | 140 kB stayed reserved without any peer in one simulator seed ([512](512-follower-among-liars.md)). Two pruned members held 874 MB against the audit's 856 MB | Not run again for this entry. That limit had no term for `relay_cache` |

# 418: Lost `submitblock` calls keep block copies outside the budget

**Found by** the model tester of the Bitcoin connectors.

**Symptom.** On a path that dropped large messages, RSS grew by 16 MB with each probe of a 4 MB block: 238 MB after 120 s, against a limit of 107 MB.

**Cause.** Each call ran on a thread of its own, which kept two hex copies for 30 minutes after the call was given up. By reading,
the thread limit also stopped every call, and made a flush panic.

**Fix.** A call runs on its caller's thread, and is checked from within the HTTP client's reads. A lost call ends with its
connection. The block is encoded while it is sent, so there is no copy.

**Not built.** Reserving the copies: at the least budget there might never be room, and so never a verdict.

**Cost.** `ureq` is pinned to one minor version, because its transport interface is not stable.

**Tests.** `lost_call_has_ended_with_its_connection_when_it_is_given_up` and `flush_runs_on_the_thread_of_its_caller`.

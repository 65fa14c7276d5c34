# 2250: a fleet's first commit after a start or an outage of slow sources took over 30 s

**Found by** the simulator: 24 members that list three sources of 200 kB/s, on two of eight seeds.

**Cause.** Every member asked every source before it had a rate, and again at the head run's deadline. The sources divided their uplinks equally, so all replies ended late together.

**Fix.** A member that measures overloaded sources [cancels its requests there](../fleet-overload.md#the-first-round-and-the-round-after-an-outage).

**Tests.** `members_cancel_their_first_requests_to_overloaded_sources` and `members_cancel_their_requests_to_overloaded_sources_after_an_outage`.
`node_among_lying_members_returns_to_a_source_that_was_overloaded` guards the promise against the fix.

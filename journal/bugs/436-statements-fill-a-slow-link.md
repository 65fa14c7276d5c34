# 436: copies of honest signers' statements filled a slow link

**Found by** the model tester of the core. A follower of 16 signers, with 32 member connections and 500 kbit/s, made no commit in 40 s.

**Causes.** Every connection carried every statement, about 8 kB/s each. And the requests for the blocks that signers name doubled
every 0.3 s for each signer, although their replies were late only because they filled the link.

**Fix.** Above 8 kB/s, a node sends PauseStatements to all but the first sender of each signer. A pause expires within 12 s, so a sender
that starts to withhold costs no more than that. A member that is still downloading gets 1 kB/s. Requests for named blocks share a
budget while payloads arrive and the node advances.

| Attempt | Longest gap |
| --- | --- |
| Pause a peer after each duplicate | Over 40 s |
| The same for 60 s, or with the budget | Over 40 s. A sender had queued seconds of statements before its first one arrived |
| Also pause new peers at once, and 1 kB/s while downloading; no budget | 27 s, 32 s and over 40 s |
| The same with the budget (kept) | 8, 10 and 14 s; at 1 Mbit/s, 6 s and `synced` |

**Cost.** If the first sender hangs without closing, statements are up to 12 s late. Liars that send payloads can delay a named block by 8 s more.

**Open.** At 500 kbit/s that follower commits, but is not `synced` after 60 s. With three signers and 250 kbit/s it still makes no commit
in 40 s; copies of headers take as much of that link as all control traffic. `follower_of_many_members_commits_on_a_very_slow_link` is
expected to fail for that. Its simulated follower also makes no commit in 30 s at 500 kbit/s.

A trace shows two causes. Each unmeasured connection is asked for the same 60 headers, which take 15 s at 250 kbit/s. After them, the members' claims, importer lists and
statements fill the link, at about 1 kB/s each, far within their allowance. Real TCP with a queue of 3 s adds losses, and most requests time out.
These attempts were built and removed. Real processes had 16 members, three of them signers, and made no commit in 100 s at 250 kbit/s before.

| Attempt | Simulator, first 30 s | Real processes, 250 kbit/s |
| --- | --- | --- |
| 8 headers for a copy that only measures its peer; no importer lists before the first header | Commits at 500 kbit/s, not at 250 | Not run |
| Also close each member below 4 kB/s at its next kilobyte of control traffic, for 4 s | Commits at 250 kbit/s, not at 240 or 264 | Not run |
| Close all but two of four or more such members at once | Commits from 250 kbit/s | No commit in 100 s: replies come in bursts, so few look slow together |
| Count members with a timeout too | Not run | Gaps of 63 to over 100 s |
| Keep them out for 8, 16 or 60 s | Not run | Gaps of 27 to 46 s; one of six runs under 30 s |

The last also locks out an honest member that starts its replies late beside three stalling ones. What remains to try is a lasting limit on member connections,
inbound ones included, that starts low and grows with the measured link.

That limit was tried with fixed values on the simulated follower. Its committed height after 30 s, of 329:

| Connections in each direction | 240, 250 and 264 kbit/s | 500 kbit/s | 1 Mbit/s |
| --- | --- | --- | --- |
| The default | 0 | 0 | 329 |
| 8 | 1 | 329 | 329 |
| 4, or 2 | 329 | 329 | 329 |

So a limit of four would do. It was not made automatic: until it has more connections, a node cannot tell a slow link from four slow members, and the limit would
also refuse the one honest peer among them. The simulator has no losses, and the limit was not run on real processes.

**Tests.** `copies_from_many_members_take_a_small_part_of_a_slow_link_and_add_no_delay` (156 kB/s before, under 20 kB/s after),
`first_relay_is_replaced_at_once_after_a_close_and_within_a_pause_if_it_withholds`, `requests_for_named_blocks_leave_a_busy_link_to_the_bodies`.

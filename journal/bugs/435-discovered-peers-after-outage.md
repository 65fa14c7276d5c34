# 435: with discovery, an outage of 1 s stopped commits for over a minute

**Found by** the model tester of the core: a gap of 71.5 s after all connections were reset, and of 58.9 s when the first seed
lookup failed.

**Cause.** Every closed connection to a discovered address began a backoff of at least 60 s, also when the node had no peer left. Each
dial during a longer outage doubled it. A failed seed lookup waited for the next round of 60 s.

**Fix.** While the node needs blocks, a discovered peer that it lost gets 8 dials with the backoff of a listed one. Dials that fail
while no discovered peer is connected are not counted, so an outage of any length leaves them. A peer that the node closed itself
gets none, and only a delivery or a minute of connection earns new ones. Lost peers and other addresses take turns within the rate
limit, so neither dead kind can starve the other. A node that needs blocks and has no discovered peer dials 2 addresses a second
whatever their backoff, and a failed lookup is repeated after 3 s.

**Failed attempt.** At first, each answer of a seed removed the lost peers for their failed dials, so a long outage still ended slowly.

**Cost.** Up to 8 more dials for each lost peer, and 2 a second for as long as the node is cut off.

**Tests.** `discovered_peers_return_soon_after_an_outage_of_any_length`, `node_that_starts_during_an_outage_connects_soon_after_it`,
`failed_seed_lookup_is_repeated_within_seconds_only_without_peers`.

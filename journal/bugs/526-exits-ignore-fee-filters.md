# 526: A member forwards a payment only to peers whose fee filter excludes it

**Found by** the model fixer of the sidecar, from a lead in the code.

**Symptom.** One of a member's Bitcoin peers had a low fee filter. A payment that only this peer would accept did not reach it, and the sidecar reported no low fee.

**Cause.** A member advertises the lowest filter of all its Bitcoin peers, but forwards to four of them in turn, chosen without regard to their filters.
One announcement reaches seven peers, and repeats come up to 16 minutes apart.

**Fix.** One of the four always has the lowest filter. The others rotate as fast as before.

**Cost.** A liar with the single lowest filter keeps one of the four roles. The honest peer with the next lowest then waits for its turn as before.

**Test.** `each_forwarded_transaction_reaches_the_peer_with_the_advertised_fee_filter`.

# 214: honest peers that share a proof are charged like liars

**Found by** the model tester of header sync. With 24 honest peers and one restart, a lighter fork was committed before the deadline.

**Cause.** The node divides a proof among its peers, but credited each address only with its own bytes.

**Fix.** The growth of its branch refunds the held time of a connection, and counts more on a shared link.
Summing the bytes of a branch's peers was not built, because liars could then pool their drips.

The same accounting valued a header by the claimed height, so one header repaid 40 s for a Bitcoin liar whose handshake said 0. A proof
now counts as at least one reply, or the best chain above the fork if that is shorter.

**Attempt.** At first that growth repaid any charge, and every address was charged only its share of the traffic. In the audit's `native_archive`, with a
kill every 3 s, dripping liars were then never exhausted: each restart brought their fork again. Limiting the refund to the
same connection left gaps of 25 to 30.3 s. The guess that a liar's own headers caused them was wrong: a trace showed that another peer sent the
whole fork 2 s after each start, which refunded the dripping liar. Growth now counts only up to the headers that the branch's claimants have sent.
Six runs of `native_archive` and `native_pruned_socket`, which are the only tests of this, then had gaps of 8 to 14 s.

**Cost.** A liar on a branch that other claimants extend is not charged meanwhile.

**Tests.** `restarts_never_use_up_the_hold_of_peers_that_share_a_proof`, `low_claimed_height_does_not_make_single_headers_repay_a_hold`.
The first version of the former had the peers behind one link, and passed without this fix once bug 212 was fixed. It now limits each peer's uplink.

# The overlay of members

## Problem

The guide told operators to list every member, and a node dialed up to `max_peers` of them. After 4 s without a commit, or with an overdue tip, it dialed all of them,
against 100 inbound slots. All members wait for the same block, so all did that at once. 300 simulated nodes took 105 s for a bound of 11 s, and 150 real ones
that waited for a late block made 5,100 dials a second.

## Decision

Members get slots of their own: 12, of which 9 are in the node's site. The graph is random, so nobody needs a view of the whole fleet.

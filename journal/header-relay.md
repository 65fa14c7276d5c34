# Sharing headers among members

## The questions for a cluster

The simulator keeps every node's headers in memory, so 60 nodes with 500,000 blocks exceed 35 GB, and chains that fit end before the start-up does.
On one machine, 18 nodes at 100 Mbit/s already lack cores. So two questions need separate machines:

1. Does the relay keep the links full when a site is larger than a member's neighborhood, on one core each? Three sites of 50 are the smallest such fleet.
2. What does the table of 300 machines show after it?

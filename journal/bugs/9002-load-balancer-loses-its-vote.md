# 9002: a load balancer that led to the node itself lost its vote

**Found by** the model tester of the core, on real processes.

**Symptom.** A node listed a liar, and a load balancer over itself and two honest peers. The first dial reached the node. It then committed the liar's lighter fork in 0.5 s, with no connection to an honest peer.

**Cause.** A handshake with the node's own nonce marked the dialed address as its own for 10 minutes. Such an address has no vote, and is dialed only in a search.

**Fix.** An address is the node's own only if the node has accepted a connection at exactly that IP address and port. Any other dial that reaches the node has failed: the address keeps its vote, and is dialed again after the usual backoff.
Counting the dials that reach the node is no option, because the first node of a fleet to start is the whole pool for a while.

**Cost.** A node that lists its own address behind NAT, or a forwarded port, counts it as a peer that is down. That can lose the majority. Remove the item, or name the outside peers in `sources`.

**Test.** `addresses::load_balancer_that_led_to_the_node_itself_is_not_its_own_address`.

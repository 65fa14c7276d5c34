# The switch to the native protocol

**Problem.** On the Bitcoin protocol a header offers its body, so a node that holds blocks must hide them. A chainsync client that listed it without `native://`
could commit a lighter fork ([257](bugs/257-holding-node-hides-its-chain.md)), or wait for two holds in a row.

| Option | Assessment |
| --- | --- |
| Warn when a peer's user agent is chainsync | Leaves the wrong commit |
| Advertise the native port, and dial it | Not built. A firewall, NAT or load balancer can block that port or lead it to another server. It needs a fallback, which brings the bug back, and a map from two addresses to one identity |
| Continue on the same TCP connection (chosen) | No second address exists. The coordinator sees one handshake, and needed no change |

Both ends switch after `version`, without `verack`. The listener's Hello then travels with its `version`, so the dialer loses no round trip, or one with a fleet key.
The offer is in the user agent, because service bits are relayed to the whole network.

**What failed.** At first a sidecar confirmed the blocks that it had committed before it had a full node, even rejected ones. Its Bitcoin clients had never got those.
Its listener offered the switch only once it confirmed nothing but connected blocks.

**Cost.** A Bitcoin listener now also serves the native protocol to any chainsync node, signatures and heartbeats included. A proxy that parses Bitcoin messages cannot stand between two nodes.

# 602: the address cap refused a member, and nobody named the cause

**Found by** the model testers of the wire protocol and of the signers. Behind an address with eight non-members, a member got no
connection although 92 slots were free. A ninth node without the key stalled with `no_peers`, and neither side said why.

**Cause.** The cap was applied when the socket was accepted, before the key exchange.

**Fix.** A host may have 8 handshakes in progress, and 8 peers that finished one without the key. A ninth such peer is closed
after its handshake. The listener logs that at most once a minute. Neither protocol has a message for a refusal, so the dialer
names the limit in `last_error` whenever a listed peer closes right after the handshake.

**Cost.** A host can hold 16 inbound slots instead of 8, half of them only until the handshake's timeout.

**Not changed.** A ban or a flood penalty of the host still applies before the handshake, and so to a member behind it.

**Tests.** `host_limit_refuses_a_ninth_stranger_and_admits_members`, `close_right_after_the_handshake_names_the_host_limit`.

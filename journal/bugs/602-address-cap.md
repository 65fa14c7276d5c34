# 602: the address cap refused a member, and nobody named the cause

**Found by** the model testers of the wire protocol and of the signers. Behind an address with eight non-members, a member got no
connection although 92 slots were free. A ninth node without the key stalled with `no_peers`, and neither side said why.

**Cause.** The cap was applied when the socket was accepted, before the key exchange.

**Fix.** A host at the cap may have two more handshakes, and all hosts eight. They take no slot. A member then gets one, and any other
peer is closed. The listener logs that at most once a minute. Neither protocol has a message for a refusal, so the dialer
names the limit in `last_error` whenever a listed peer closes right after the handshake.

**Failed attempt.** At first those handshakes took ordinary slots. A model tester showed that one host could then evict eight peers of others.

**Cost.** Up to eight connections beyond `max_inbound_peers`, each until the handshake's timeout.

**Not changed here.** A ban or a flood penalty of the host applied before the handshake too: see [448](448-ban-refuses-a-member.md).

**Tests.** `host_limit_refuses_a_ninth_stranger_and_admits_members`, `host_beyond_its_limit_evicts_a_peer_only_for_a_member`,
`close_right_after_the_handshake_names_the_host_limit`.

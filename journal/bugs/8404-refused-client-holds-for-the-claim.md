# 8404: a client that a full server refuses holds its commits for that server's claim

**Open. Found by** the model tester of the core's fixes, on real processes. The queue by node id for [485](485-followers-beyond-inbound-slots.md) caused it, and no release has it.

**Symptom.** Four clients behind one address list a server with 2 slots, and two peers that get each block 2 s later. A block comes every second. The clients had commit gaps of 17 to 21 s, and some were unready for as long. Before that change the gaps were at most 3 s. Waiting followers also dial three times as often.

**Cause.** A full server refuses a client behind a shared address only after the handshake (`needs_node_id` in `peers/inbound.rs`). The client has then received a heavier claim, which outlives the connection as a challenge. It redials a challenger regardless of its backoff, and each dial renews the claim until the hold's deadline.

**Plan.** The client must keep that hold, since it cannot tell a refusal from a connection that an attacker has cut. The server should refuse before the handshake while it could grant no slot.

**Test,** expected to fail: `refused_client_behind_a_shared_address_gets_no_claim`.

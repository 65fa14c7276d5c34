# 8404: a client that a full server refuses holds its commits for that server's claim

**Fixed in part. Found by** the model tester of the core's fixes, on real processes. The queue by node id for [485](485-followers-beyond-inbound-slots.md) caused it, and no release has it.

**Symptom.** Four clients behind one address list a server with 2 slots, and two peers that get each block 2 s later. A block comes every second. The clients had commit gaps of 17 to 21 s, and some were unready for as long. Before that change the gaps were at most 3 s. Waiting followers also dial three times as often.

**Cause.** A full server refuses a client behind a shared address only after the handshake (`needs_node_id` in `peers/inbound.rs`). The client has then received a heavier claim, which outlives the connection as a challenge. It redials a challenger regardless of its backoff, and each dial renews the claim until the hold's deadline.

**Fix.** The server refuses before the handshake unless a slot can be taken within 2 s. Such a dial renews every queue entry of its host. The client's hold is unchanged, since it cannot tell a refusal from a connection that an attacker has cut.

| Clients behind one address, on real processes | Longest commit gap before the fix | After |
| --- | --- | --- |
| The case above, three runs | 21 s | 3 s |
| 14 clients on 10 slots that were filled 2 s apart, five runs | 9 to 10 s | 9 to 10 s in four runs, 24 s in one |
| 14 clients that list only the server, on 10 slots | 21 s (one run) | 21 and 22 s |

**Cost.** The entry of a node that has left lasts while others at its address dial, and can delay one turn by up to 6 s. The cause of the run with 24 s is unknown, and may be this.

**Still open.** A client still gets a handshake and a refusal from 2 s before a turn ends until that slot is taken. In the second case some turn is always about to end; it had gaps of 3 s before the queue by node id (one run). A server with a fleet key also still greets every dialer, to refer members.

**Plan.** Send an explicit refusal after the handshake, which ends the challenge. That changes the protocol and shortens a hold, so it needs a review for safety.
The server alone cannot withhold its claim, since it sends its Hello before it reads the dialer's node id. A lower claim in that Hello was rejected on paper: an admitted client could end a hold before the real claim arrives.

**Tests.** `refused_client_behind_a_shared_address_gets_no_claim`, and the expected failure `refused_client_gets_no_claim_just_before_a_turn_ends`.

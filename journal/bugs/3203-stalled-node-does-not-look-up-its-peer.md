# 3203: a stalled node needed a minute to find the new address of its peer

**Found by** the model tester of commits, on real processes.

**Symptom.** The name moved to a healthy server, while the old one kept its connection and got no blocks. The node sent no lookup for 57 s.

**Cause.** A lookup was urgent only for a name without a connection, or with several addresses.

**Fix.** Every name is urgent while the node gets no blocks.

**Cost.** One lookup of each name every 3 s during a stall, or while the tip is overdue.

**Test.** `starved_node_finds_the_new_address_of_a_connected_name`.

# 3506: idle clients that reconnected kept `/status` from a distant TLS client

**Open in part.**

**Found by** the model tester of the clients.

**Symptom.** 600 silent clients reconnected whenever they were closed. `chainsync status`, 100 ms away, got 0 of 10 answers.

**Cause.** Each accept evicted the least recently used connection, whose client reconnected, so a connection lived 35 ms. That is less than a handshake.

**Fix.** The server evicts from the largest group: by permission, then by address, then by stage. A crowd therefore evicts only itself.

**Rejected.** A fixed order of the stages lets a crowd fill the table in a late stage, and then every newcomer is the next to go. A grace period limits the accept rate, so a crowd would delay probes in the listen backlog.

**What remains.** Until its request arrives, a client cannot be told from others that send a ClientHello from the same address, or from a crowd with one connection for each address.

**Test.** `crowd_evicts_only_itself`.

**Expected failure.** `crowd_displaces_no_client_before_its_request_arrives`, on a real process and without TLS, has both crowds. A crowd with one other address displaces nobody.

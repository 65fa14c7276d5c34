# 3511: an appended admin token locked out the local commands

**Found by** the model tester of the clients, on real processes.

**Symptom.** After the documented first step of a token's replacement, `chainsync fleet reload` got 401.

**Cause.** The command sent the file's last token, which the node had not read yet.

**Fix.** After a 401, it tries the earlier tokens ([3505](3505-token-for-any-certificate.md)).

**Test.** `local_command_refuses_another_server_and_orders_the_reload_of_a_new_certificate_and_token`.

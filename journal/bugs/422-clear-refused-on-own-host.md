# 422: `invalid-blocks clear` was refused on the node's host

**Found by:** the model tester of the operator's tools.

**Symptom:** With a private `api_address`, the command got 403 on the same host.

**Cause:** Only a loopback source address was accepted, and a local client connects from the address that it dials.

**Fix:** A source address equal to the destination address also counts as local.

**Test:** `marks_can_be_cleared_on_the_host_of_a_node_with_a_private_api_address`.

# 3503: an order for one node went to the whole fleet

**Found by** the model tester of the clients.

**Symptom.** With `CHAINSYNC_API_ADDRESS` set to the same address, `fleet rewind --api ADDRESS` rewound every node of the list.

**Cause.** The command inferred from equal values that `--api` came from the variable.

**Fix.** The option is no longer bound to the variable, which is read only when there is neither `--api` nor a list.

**Test.** `order_for_one_node_ignores_the_list_if_the_variable_has_its_address`.

# K19, K20, K40: what the default settings expose

**Found by** a model review of the documents' caveats.

| Caveat | With the default settings | Change |
| --- | --- | --- |
| K40: without a token file, any local user may `DELETE` invalid marks and chain records | Unsafe: removing a record lets the node commit a lighter chain | The node looks up the client's socket in `/proc`, and accepts only root and its own user. A closed socket is listed as root's, so it is refused |
| K40: a stream outlives its token | Needs tokens | A reload closes the reads of a token that it removes |
| K40: anyone who reaches the API reads blocks | The API is on loopback, and blocks are public | None |
| K19: the payment endpoint bypasses `rpcallowip` | It is off, and `init` puts it on loopback. The full node still checks each client's own credentials | None |
| K20: `probe_address` has no token, and payloads between members are not encrypted | It is off. Metrics have no secret and no peer's address. Blocks are public and verified | None |

**Tests.** `only_an_open_socket_of_this_user_or_root_is_privileged`, and the stream in `every_request_needs_a_token_except_on_the_listener_of_the_probes`.

**Cost.** Without a token file, `invalid-blocks clear` and `chain-records remove` need root or the node's user. Each such request reads the list of TCP sockets once.

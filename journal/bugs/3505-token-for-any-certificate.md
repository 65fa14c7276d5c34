# 3505: local commands sent the admin token to a server with any certificate

**Found by** the model tester of the clients.

**Symptom.** While the node was stopped, another program on its port completed a handshake with an unrelated certificate. `chainsync status` sent it the admin token.

**Cause.** The command skipped verification, because the certificate need not name loopback. It preferred the admin token for every request.

**Fix.** The command accepts only the certificate of its config (`cli/pinned_tls.rs`), and sends a read token for a `GET`. Pinning that file alone would break the documented
replacement: the node serves the old certificate until the `fleet reload` that the command is about to send. So the node keeps a copy of the certificate that it serves in its data directory, and that is accepted too.
For the same reason, a command tries the earlier tokens of a file after a 401.

**Without `[api_tls]`,** another user's program on that port still got the token. After each connect, the command now looks up the sockets at that address in the kernel's table.
It sends the config's tokens only if all belong to root, to its own user, or to the owner of a token file or of the data directory. A socket in another network namespace is not listed, and passes.

The check also covers the tokens of `--token-file`, if the address is from the config.

**Cost.** If the node runs as none of those, the command needs both `--api` and `--token-file`.

**Open in part.** Plain HTTP cannot authenticate a server, so with both options the tokens go to whatever listens at that address.

**Tests.** `local_command_refuses_another_server_and_orders_the_reload_of_a_new_certificate_and_token`, `local_command_sends_no_admin_token_for_a_read`, `local_command_sends_no_token_to_the_listener_of_another_user`, `token_file_goes_to_the_listener_of_another_user_only_at_an_explicit_address`.

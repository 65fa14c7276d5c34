# 8603: the owner of the read token gets the admin token

**Found by** the model tester of the store's fixes, on real processes. A user who owned only the read token's file listened on the port of a stopped node without TLS, and root's command sent it the admin token.

**Cause.** The fix of 8101 trusted the owner of either token file with both tokens.

**Fix.** Of the two files, only that of the more privileged token counts.

**Test.** `local_command_sends_no_token_to_the_owner_of_only_the_read_token`.

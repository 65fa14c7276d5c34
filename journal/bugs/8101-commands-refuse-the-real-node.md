# 8101, 8102: local commands refused the real node

**Found by** the model tester of the fixes to the store and the commands, on real processes.

The fix of 3505 caused both, and no release has them.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 8101 | Under the systemd unit, root's commands sent no token | Only the service had the variable that names its data directory | The owners of the token files are expected too |
| 8102 | Another user's listener on `[::]` with that port stopped them | A wildcard of either family matched | `[::]` matches an IPv4 address only if no other listener has that |

**Test.** `local_command_trusts_the_owner_of_a_token_file_beside_a_listener_of_the_other_family`.

# 8501: the check of a listener's owner used up a command's timeout

**Found by** the model that read the changed tests. `local_command_sends_no_admin_token_for_a_read` failed in 4 of 20 runs with `timeout: global`, beside the test with 2,000 inbound clients.
The fix of 3505 caused it, and no release has it.

**Cause.** The check reads `/proc/net/tcp` and `tcp6` within the request's 3 s. The kernel walks the whole host's table for each: 15 ms of CPU when idle, and 45 ms with 8,000 sockets.
While thousands of sockets opened and closed on four saturated cores, one read took 0.47 s of CPU and 2 s of wall time.

**Fix.** With that check, `--timeout` limits each phase of a request, and none includes the check. With `--timeout 15ms`, the real command sent 5 of 5 requests, and 0 of 5 before.

**Cost.** A local node that is slow in every phase can delay such a command by `--timeout` for each.

**Tests.** `timeout_excludes_a_slow_check_and_ends_the_wait_for_a_reply`. The two tests of the check had been given `--timeout 60s`, and use the default again.

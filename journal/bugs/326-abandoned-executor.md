# 326: an abandoned executor wrote after `wait`

**Found by** the model tester of the clients. After `wait` and a rewind to height 0, `executor.state` reappeared at height 200.

**Cause.** A node abandons an executor that is blocked for 2 s at shutdown. When the call returned, its thread still saved the
state, without the directory's lock.

**Fix.** An abandoned executor gets no `stop`, and the built-in one starts no further save.

**Cost.** The blocks since its last save are executed again at the next start.

**Tests.** `abandoned_executor_saves_no_state`.

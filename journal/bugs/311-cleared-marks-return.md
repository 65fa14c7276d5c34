# 311: cleared invalid marks returned after a restart

**Found by** the model tester of the clients.

**Symptom.** `invalid-blocks clear` succeeded, and a clean restart right after it restored the mark, in 6 of 91 trials.

**Cause.** The API replied when it had queued the request. The next commit record, up to 20 ms later, made it durable, and a shutdown writes no new one.

**Fix.** The API waits until the durable record, and any record in flight, has the current marks. If a storage fault or a shutdown
comes first, it answers 503. The library has the same as `NodeHandle::clear_invalid_blocks_durably`.

**Cost.** The request takes one commit. During a storage fault it fails, where it used to be deferred.

**Test.** `clearing_the_marks_succeeds_only_once_it_is_durable`. It fails the disk, since the race with a shutdown is rare.

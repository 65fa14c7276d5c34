# 9751: a large request of a wallet runs long after its client has left

**Found by** the model tester of the payment fixes, on real processes. It is the rest of [9101](9101-late-wallet-call-pays-twice.md).

**Symptom.** A `sendmany` of 130 kB waited in the listen backlog, or for a paused sidecar. It ran after 25 to 30 s, and its client paid twice.

**Cause.** The arrival time was the kernel's last receipt of data, taken after the whole body was read. The part beyond the receive window arrives only once the endpoint reads, which reset that time.

**Fix.** Before each read, the endpoint asks the kernel how long the data has been unread, and adds these times up for the request. The time for which it waits for a slow client does not count.

**Cost.** Two more system calls for each read, and one for each request. A pipelined request can inherit the delay of the one before it.

**Test.** `payment_of_a_wallet_is_not_passed_on_long_after_its_arrival`.

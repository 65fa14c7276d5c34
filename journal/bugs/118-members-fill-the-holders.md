# 118: Members use up the holders of a payment

**Found by** the model tester of the clients and connectors. Release 0.3.0 has it too.

**Symptom.** A gateway with 130 members never sent its own payment to the network.

**Cause.** A held transaction goes to at most 128 peers, which bounds its bookkeeping. Members request it at once, and a Bitcoin peer seconds later.

**Fix.** The last 32 are only for Bitcoin peers, and for members that are nearer to one than this node.

**Test.** `members_that_request_first_do_not_keep_a_transaction_from_the_network`.

On real processes, with `litecoind` and 132 members, release 0.3.0 sent the payment 128 times and never to the network in 60 s. With the fix it
arrived after 2.2 s.

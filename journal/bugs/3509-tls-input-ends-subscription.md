# 3509, R15: any input on a TLS connection counted as its close

**Found by** the model tester of the clients, and the model review.

**Symptom.** A KeyUpdate cut a subscription. After a stream with `follow` and `to`, a later request on the connection sometimes got a close.

**Cause.** The server peeked at the socket, and took any byte for the closing alert. The subscription also outlived its reply.

**Fix.** It reads through the TLS session, which processes such records and reports only a real end. The next request clears the subscription.

**Tests.** `subscription_over_tls_ends_only_with_the_input_of_its_client`.

# 9752: a long batch that alternates a wallet's payments with other calls is cut off

**Found by** the model tester of the payment fixes, on real processes. It is the cost of [9105](9105-late-wallet-call-in-a-batch.md).

**Symptom.** Of 800 pairs of `sendtoaddress` and `setlabel`, 704 payments ran on an overloaded machine, and the others got error -32603. Nothing was lost or paid twice. With the payments first, all ran.

**Cause.** Each such payment is a part with its own lookups and its own sync of the log. These times add up to the limit of 8 s.

**Not fixed.** The limit bounds how much later than at the full node a payment can run, and a client relies on it before it pays again. Without the time for logging, a slow disk would bring back the double payment of 9105. The reference now states the limit and how to avoid it.

**Test.** None asserts that such a batch runs whole, because that would contradict the limit.

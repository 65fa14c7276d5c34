# 7501: a commit overtakes the record of a replacement

**Found by** the payment model, in 6 of 600,000 fresh seeds. It has not been shown on real processes.

**Symptom.** The mempool accepts B, which replaces A and P. A block with A is committed and searched before the record of B. P stays replaced, although B cannot be mined.

**Cause.** The log had removed A, so B seemed to lose to a spend that the log had never had.

**Fix.** A commit removes payments only once each request that preceded it has ended (`commit_barrier.rs`). Until then, its blocks only mark them.

**Tests.** Seeds 348,606, 610,618 and 836,022, and `commit_removes_payments_only_once_the_earlier_requests_have_ended`.

**Cost.** Under load, a committed payment stays in the log for one more poll. A request that never ends delays all removals.

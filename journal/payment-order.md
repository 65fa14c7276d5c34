# The order of conflicting payments

Release 0.5.0 inferred the order from polls, the mempool's times and error texts, as [the payment log](payment-log.md) describes. It erred in both directions: it revived replaced payments
([3301](bugs/3301-poll-during-a-batch-revives-a-payment.md)), and it cancelled acknowledged ones (3304, 3305, 3319, 3322, 3324). So the rule was replaced:

> A payment is ordered once, when it is first logged, under the lock on its inputs. Only an acknowledgment, of it or of a descendant ([8304](bugs/8304-void-bump-replaces-a-later-child.md)), orders it again.

Wallets, `mempool.dat` and reorgs mostly return ids that the log has, so they change nothing. `order.rs` has the rule, and `precedence.rs` is unchanged.

## Options

A model in Python compared the rules on 50,000 histories before any was built.

| Rule | Histories that fail |
| --- | --- |
| Release 0.5.0 | 9,283 |
| The same, with a relay that asks the log | 1,917 |
| Only the endpoint replaces an acknowledged payment. It pays twice after A(x), a direct B(x, y) and C(y) | 2,135 |
| The first record | 0, and 2 of 500,000 fresh ones |

## What cannot hold together

| These look the same to the sidecar | Chosen |
| --- | --- |
| A client sends a replaced payment directly, or a wallet submits it when it is loaded | It stays replaced. Only the endpoint revives it |
| A direct A follows the acknowledged B, or a wallet submits an older A that was never logged | A wins |
| Between two polls, direct payments replace A and then its replacement, or A is evicted | A is replayed. Only ZMQ or the endpoint tells them apart |
| The full node accepts or refuses B, and the power fails before the record | B replaces nothing, and was not acknowledged |

## What the code changed in that design

| Design | Built | Reason |
| --- | --- | --- |
| Compare the mempool's time with the start of the request | With the time of the acknowledged payment's own entry | One clock (K35) |
| After a batch with conflicts has run, fail only its last spends | Divide it at each conflict, and refuse a replaced payment that its batch replaces | A kill or a lost reply gives no answer at all (3309) |
| Locks for a whole request | For each part, and a wallet's calls are parts of their own | No task waits for a lock while it has one |
| Serve no payment before the replay | Only those with a logged conflict or parent wait, and the wallet's calls | Others cancel nothing, and a replay of 100,000 takes 40 s |
| A stale block cancels a mined ancestor too | A mined ancestor always replaces its conflicts | Its child is being acknowledged |
| The relay asks the log at each send | The log withdraws a payment from the relay | The driver's thread must not wait for a sync |

An exclusive lock for a wallet's call would order it exactly. It was not built, because one slow call would stop every payment and the replay.

## The model on the production code

`payments/model_tests` runs requests, batches, wallet calls, polls and notifications as interleaved tasks on the real log, locks, admission, replay and view. It repeats the tracker's and the endpoint's order of calls instead of running them.
It has no ordinary peers, expiry or pruning. Each clause was removed in turn, with up to 10,000 histories:

| Removed | First failing seed | Failures |
| --- | --- | --- |
| Locks | 20 | Over 20 |
| Withdrawal from the relay | 2 | Over 20 |
| Second copy | 6 | Over 20 |
| Later conflicts of a notification or a wallet's call | 184 | Over 20 |
| Stale blocks | 207 | Over 20 |
| Time in the mempool | 2,157 | 5 |
| Void replacements | 5,298 | 1 |
| Lookup of a listed payment | 6,148 | 1 |

The first 100,000 histories showed one bug (see [3306](bugs/3306-unrelated-payment-cancels-a-returned-one.md)), and one disagreement with the checker. That counted an unlogged parent as a later spend if it was mined when its child was sent.
It now also does if the parent is mined during that request; either the child or the parent's conflict must lose. After both changes, seeds 0 to 499,999 passed, of which 400,000 were fresh.

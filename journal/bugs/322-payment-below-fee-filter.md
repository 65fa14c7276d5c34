# 322: a payment below every peer's fee filter was not reported

**Found by** the model tester of the clients. In a fee spike, which an isolated full node cannot see, no peer accepted the payment,
while `detail` was null and `sent_count` rose.

**Cause.** The codec reduced `feefilter` to one bit, and the sidecar did not know what a transaction pays.

**Fix.** The relay keeps each peer's rate, and members append the lowest one to TransactionRoute. The sidecar reads each fee with
`getmempoolentry`, and sets `detail`, and so the alert, while a transaction pays less than every route accepts. It still announces
such a transaction, because filters are rounded. Once the filter admits it, it is announced again within a minute instead of 16.

**Not built.** The minimum over all routes: in a circle of members a low rate returns to its sender and never rises. A member
passes on the rate of its shortest routes only, so a cheaper but longer route can give a false report.

**Cost.** One more RPC call for each announcement. An `rpcwhitelist` needs `getmempoolentry`; without it, payments leave as before,
unchecked. A peer that sends no filter, or a member of release 0.3.0, counts as accepting every fee.

**Tests.** `payment_below_every_fee_filter_is_reported_also_through_members` with `litecoind`,
`lowest_fee_filter_reaches_every_member_and_can_rise_in_a_circle`, `transaction_is_announced_again_once_the_fee_filter_admits_it`.

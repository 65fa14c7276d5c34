# 5909: a payment stays replaced although its replacement cannot be mined

**Found by** the payment model, in 4 of 300,000 seeds. It has not been shown on real processes.

| Seeds | History | Cause | Fix |
| --- | --- | --- | --- |
| 82,534, 140,199, 215,291 | A wallet's payment W replaces P. Before its record, a block has a conflict of W, and another conflict L is logged | A record could only be the last in the order. So W was logged as cancelled, and cancelled P: a conclusion that no block could refute | The order is a position of its own, and a record can insert its payment before L. If a block that the log knows explains why the mempool lacks W, W is the last |
| 225,173 | The child of a void replacement had replaced P, which has returned. The endpoint acknowledges the mined original again, so the child stops P again | Retirement did not follow the ancestors | It covers the descendants. A retired payment supersedes nothing while an ancestor is cancelled, or superseded by a payment that follows both. That needs only later positions, so one pass still derives it |
| 2,001,119, a fresh seed after those fixes | As in the first, but L was inserted before P | No position follows P and precedes L, so W still cancelled P | A conflict that precedes an earlier one is not later |

**Failed attempts.** Retiring a W that is void at its record returned P after a reorg, although L had truly replaced W (seeds 11,217 and 25,404). Inserting a logged W anew moved it before its own originals (13,551).

**The checker** changed twice, because it contradicted itself in seed 225,173: it failed if P stopped, and also if P was sent. A replacement now counts as abandoned also if it was void when an ancestor's input was spent again.
And a payment that returns with its acknowledged ancestor may stop its own conflicts (135,593).

**Tests.** Those seeds, `payment_returns_if_its_replacement_and_the_later_conflict_of_that_are_void` and `child_of_a_void_replacement_stops_no_payment_until_that_replacement_is_acknowledged_again`.

**Cost.** Bit 5 of a record's flags. An older release reads such a record as it would have written it. Fresh seeds then showed [7501](7501-commit-overtakes-a-record.md) and [7502](7502-conflicts-of-unlogged-payments.md).

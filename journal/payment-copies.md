# The second copy of each payment

One flipped bit in `payments.wal` lost a payment and revived the one that it had replaced ([2294](bugs/2294-corrupt-record-returns-a-replaced-payment.md)). One unreadable page prevented every start (3311).

| Question | Chosen | Not built |
| --- | --- | --- |
| Where the copy is | On the next pages of the same write, so one sync covers both | A second file: it also covers truncation, but needs two syncs and an atomic compaction of both |
| Format | The original is a record of release 0.5.0, with new fields in bytes that this ignores. The copy differs only in its magic, which has the distance to the original | A new magic for both: after a downgrade, 0.5.0 would skip every record as corrupt |
| Order after a loss | Two cursors, merged by the original's offset | Applying a copy where it is found: a removal would follow later records |
| A loss or a torn write | Each record has the end of its predecessor and the synced length. A seal at the start of the file has the length at the last poll | An empty record after the last change, which was built first: it is lost together with the end |
| Both copies are lost | Each earlier payment is held until the endpoint acknowledges it again | Replaying them: one of them may be replaced, and its sender would pay twice |
| Both copies are unreadable | No start | Treating them as lost: the rewrite would destroy them after a passing fault |

The two copies of a small write are on adjacent pages.

## Cost

`CHAINSYNC_PAYMENT_COUNT=18000`, test `timed_payments_of_one_and_of_many_clients_are_all_logged`, with the release builds of `e8efa084` and of this change, alternately. All processes ran on 3 cores of a 32-core VM whose load average was 78 to 170,
with the log on its shared disk. Each figure is the median of a run's three timings, in payments a second.

| Clients | Release 0.5.0 | With two copies, the new order and the admission |
| --- | --- | --- |
| 1 | 125, 143, 128 | 151, 115, 132 |
| 64 | 543, 587, 612 | 625, 522, 584 |

Single timings ranged from 117 to 180 and 511 to 679 before, and from 109 to 267 and 483 to 772 after. So any cost is below the noise of that machine, about 15%.
A write and `fdatasync` alone took a median of 0.45 to 0.51 ms for one page, and 0.44 to 0.57 ms for two, in three runs of 400. The file takes twice the bytes.

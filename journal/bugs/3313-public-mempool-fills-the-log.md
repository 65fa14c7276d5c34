# 3313: a public mempool fills the log

**Found by** the model tester of the sidecar, on real processes.

**Symptom.** After 15 s without ordinary peers, the log had 4,517 foreign transactions, and the endpoint answered 503.

**Cause.** Listed and acknowledged payments competed equally for memory.

**Fix.** Listed payments without a conflict leave a quarter of it free. Evicting them would lose direct payments.

**Tests.** `direct_payments_leave_room_for_a_replacement_and_for_acknowledged_payments`.

**Cost.** A quarter less room for direct payments. The foreign ones stay until they are committed.

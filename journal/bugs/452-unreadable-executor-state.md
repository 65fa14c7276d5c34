# 452: a bad sector in `executor.state` stopped all commits

**Found by** the model tester of the operator's tools.

**Symptom.** The node stayed in `disk_error`, `verify` printed `OK`, and `rewind` failed.

**Cause.** A corrupt state was computed again, but an unreadable one was only an error.

**Fix.** The fourth consecutive start that cannot read it begins at genesis. Each failure reopens the store first, so an outage of the
whole disk does not cost a replay. `rewind` removes an unreadable state.

**Tests.** `state_that_stays_unreadable_is_computed_again`.
It fails if the fourth start returns the error too.

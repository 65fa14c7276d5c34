# 348: the documented read started no repair

**Found by** the model tester of the operator's tools.

**Symptom.** The last height that `verify` listed was staged, so `/blocks/HEIGHT` answered 404.

**Cause.** `verify` had been extended to staged bodies, and the guide had not.

**Fix.** The guide reads `/unconfirmed/blocks/HEIGHT`, which covers both.

**Tests.** None: only the guide changed.

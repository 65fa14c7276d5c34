# 612: the documented `anchor export` could not write its output

**Found by** the model tester of the operator's tools.

**Symptom.** Run as the install guide says, it failed with `EACCES`.

**Cause.** The service's user cannot write to `/etc/chainsync`.

**Fix.** The guide names a directory that it can write to.

**Tests.** None: only the guide changed.

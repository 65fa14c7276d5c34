# 318: a key file of 0.2.0 loaded with any mode

**Found by:** the model reader who listed the promises.

**Symptom:** A signing key without a label loaded, with a warning, although every user could read it.

**Cause:** The branch for that format returned before the check of the mode, and a test asserted the exception.

**Fix:** Both formats pass the same check. Upgrade step: `chmod o-rw` on such a file. Release 0.2.0 wrote it with mode 600,
so only a changed file is affected.

**Test:** `key_that_every_user_can_read_is_refused_with_or_without_its_label`. Two other tests now give their key files mode
600.

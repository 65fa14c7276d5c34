# K16: one restore of six members did not end in 50 s

**Open.**

- **Found by** the mirror benchmark, once. Its logs were lost; see `../mirrors.md`.
- **Not reproduced.** Six members that list each other restored 29,900 blocks of 1 kB from one HTTP mirror, with the export's checkpoint, 40 times on three shared cores. Each run took 1.1 to 1.9 s. Without that checkpoint, 6 of 6 runs took 24 s, the length of the hold.
- **Cause.** Unknown, so there is no fix and no test. A mirror's errors are now logged, which a recurrence would show.

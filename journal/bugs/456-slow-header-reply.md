# 456: a header reply that takes over 24 s is discarded

**Found by** a model that read header sync, and reproduced by the model that fixed bug 216.

**Symptom.** A node whose only Bitcoin peer needs 30 s for one reply had no header after 75 s. A full link gives a fast peer such a rate too.

**Cause.** Every header request was withdrawn after 24 s. The rest of its reply still arrived, and the next request asked for the same headers.

**Fix.** A reply that has started has only the silence timeout, if its peer holds blocks or is an outbound Bitcoin peer that has failed at most once.
The 24 s still apply to the latter while header memory is short. On real processes the headers now arrive after 30.1 s.

**Cost.** Such a peer can keep the memory of one reply for as long as it drips.

**Test.** `bitcoin_header_reply_that_takes_30_seconds_is_used`.

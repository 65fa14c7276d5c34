# 431: a reload that added a forgotten `native://` kept the backoff

**Found by** the model tester of the operator's tools. The node still had `no_peers` 35 s after the correction, and a restart
committed at once.

**Cause.** The address book is keyed by address. A reload replaced the entry's protocol and kept the backoff that the wrong
protocol had earned. An address that was discovered and then listed likewise kept a backoff of up to 4 hours.

**Fix.** Either change ends the backoff. A ban stays.

**Cost.** None.

**Test.** `corrected_scheme_or_newly_listed_address_ends_the_backoff`.

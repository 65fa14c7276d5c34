# 3802: every member fetches the headers from outside

**Found by** the model tester of the fleet at full size, on release 0.5.0.

**Symptom.** 300 members needed 9.5 times their link time for 2 million blocks of 500 B, and the outside peers sent 120 copies.

**Cause.** Header sync knew neither members nor sites, and members that start together have no header to give each other.

**Fix.** [Members share the download of headers](../header-relay.md) between checkpoints that are at most 16,384 blocks apart. It costs a new frame, and up to 8 s of a commit gap beside false importers.

**Test.** `headers_enter_a_site_about_once_at_any_budget`. It shows 8 copies without the relay.

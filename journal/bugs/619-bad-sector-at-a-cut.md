# 619: a bad sector at a cut failed a rewind that had taken effect

**Found by** the model tester of the operator's tools, as a lead.

**Symptom.** With a bad sector in `hashes` at the new height, `rewind` lowered the height and then exited with 1, before it had reset the executor.
The tester also saw one start fail that way.

**Cause.** ext4 reads a page to truncate a file inside it. The in-memory filesystem did not model that.

**Fix.** `headers`, `hashes` and `index` are cut at the end of a page that is unreadable. The commit record bounds the headers and keys
that count, and an index entry must match its block.

**Test.** `rewind_succeeds_although_the_new_last_page_of_keys_is_unreadable`.

# 4101: padded transaction frames were almost free

**Found by** the model tester of peers, on real processes.

**Symptom.** A flood of them gave commit gaps of 40 s. The flooder is now closed after 1 MB, with a gap of 7.2 s.

**Cause.** The charge was for the decoded message, not for its length on the wire. Refusals, skeletons, length tables and notices of compression had the same fault.

**Fix.** The connection charges the bytes after the last field of every message that may be free.

**Test.** `padding_of_every_message_that_may_be_free_is_charged`.

**Cost.** Fields that a later version appends to these messages count as waste beyond 64 bytes of framing.

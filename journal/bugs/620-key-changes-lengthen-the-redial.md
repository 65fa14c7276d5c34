# 620: repeated changes of the fleet key lengthened the redial

**Found by** the model tester of the operator's tools, as a lead.

**Symptom.** After several changes, a member was dialed again only after about 9 s.

**Cause.** A connection that had delivered no block counted as a failure when the node closed it for the new key, and each doubled the backoff.

**Fix.** That close resets the backoff.

**Limits.** A peer that the other side closes for its new key cannot know the cause, and keeps its backoff of at most 15 s, or 2 s while it needs blocks.

**Test.** `repeated_changes_of_the_fleet_key_do_not_lengthen_the_redial`, which failed at the fourth change. It was not repeated on real processes.

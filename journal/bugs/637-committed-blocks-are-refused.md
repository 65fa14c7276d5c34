# 637: a native server briefly refused committed headers and bodies

**Found by** the model tester of client histories, on real processes with a reorg every 30 ms.

**Symptom.** In 60 s, 10 header requests from a committed block got an empty reply, and 31 requests for committed bodies got NotFound.

**Causes.** A reorg cut the main log between the choice of the heights and their read, and the failed read became an empty reply. And the
limit on served bodies during a hold notice is updated every 40 ms, so a commit could pass it.

**Fix.** Such a header load is repeated after 10 ms. A prefix was not used, because the cut may have removed the locator's block too.
Committed bodies and their pieces are served above the limit, which its next update would allow anyway.

**Tests.** `header_load_is_repeated_if_the_main_log_has_become_shorter` and `committed_body_is_served_above_the_limit_of_an_older_claim`.
On real processes, two runs of 60 s had no such reply, one of them with a signer.

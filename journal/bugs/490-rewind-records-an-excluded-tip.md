# 490: a rewind records a source's tip that a quorum had excluded

**Found by** the second model tester of the chain records. The third fix of bug [292](292-deep-fork-displaces-another.md) caused it.

**Symptom.** A source had shown a heavier fork at 950, and the quorum then signed 970 of the honest chain. After a rewind to 800, the signer followed the signatures but reported `header_unavailable`, also without that source.

**Cause.** The rewind gives the stored tip a record whose only block above the fork is that tip, so no signed block contradicts it.

**Not fixed, and not attempted in code.** The store does not know the quorum, and one stolen key's signature must not drop the record ([290](290-one-signature-hides-the-stored-chain.md)). A fix left to try is to pass the
signed height to the rewind. Undoing the fix of 292 would bring back a wrong commit. The stall ends once the signed chain has that work. Since [2008](2008-shared-checkpoint-ends-a-record.md), a checkpoint must be above the height in the stall's reason.
That is the fork's tip, which the honest chain may not have reached: 1,404 against 1,120 in one run. Storing each tip's first block above its fork is left to try.

**Test.** The expected failure `rewind_records_no_tip_that_the_signed_block_excludes`.

**Since the [chain records](../chain-records.md) were unified.** A source's record has the first block above its fork, so the signed block ends it before any rewind. One that 0.4.0 stored lacks that block, and needs `chainsync chain-records remove`. Tests: `rewind_revives_no_chain_of_a_source_that_the_signed_block_has_excluded`, and the case `source_tips` of `each_kind_of_converted_evidence_stops_commits_until_its_removal`. No expected failure is left. The known issues list the remaining stall under [703](703-checkpoint-leaves-a-chain-record.md).

# 3408: two exports deleted the only copy of old bodies

**Found by** the model tester of the operator's tools. The mirror had lost its manifest, and a pruned node exported to it twice.

**Cause.** A missing manifest counted as an empty location, and every unlisted pack up to the tip as replaced.

**Fix.** The first manifest precedes the first pack, and packs without a manifest are refused. A pack is removed only if listed files of the right length cover its heights with bodies, and have its last header. That also protects against an old copy of the manifest.

**Cost.** One read for each removed pack. A location where release 0.5.0 was killed between its first pack and its first manifest is refused.

**Tests.** `export_removes_no_pack_whose_bodies_the_listed_ones_lack`, `export_reports_a_missing_or_short_file_and_keeps_the_pack_that_it_replaced`.

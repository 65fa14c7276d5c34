# 3406: a killed export voided the backup of a lagging follower

**Found by** the model tester of the operator's tools. The restore stayed at the anchor's height.

**Cause.** Each new pack unlisted the tail, which had the signed block.

**Fix.** Each revision keeps the part of the tail that is above its tip.

**Cost.** While a published tail reaches above a new pack, each such pack writes a tail of up to 262,144 headers.

**Tests.** `interrupted_export_keeps_the_headers_that_the_signatures_name`.

# 607: the docs contradicted each other, and overstated

**Found by** the model reader who listed the promises, in 20 pairs of statements.

**Cause.** A change corrected one page, and not the others that repeated the fact.

**Fix.** Each description now follows the code.

| Subject | Resolution |
| --- | --- |
| The commit limit "does not depend on peers"; the hold's failures "leave signers unaffected"; "all known failures are listed" | Peers can lower the limit, a signer depends on the hold, and the README has the known issues |
| Members that were taken over, and flooders | Bug 508. The changelog's 1% holds on a fast link |
| Claims and headers ahead of the clock | They never set the state, but can delay a commit, which is then reported as a stall |
| Bans for corruption in transit; `EIO` | Bugs 605 and 403 |
| What a role serves; `listen_address`; `discovery`; the anchor with signers; the minimum budget; `confirmation_depth` | The shorter statements lacked a condition |
| A withdrawn tip; what an executor undoes; the batch after a verdict; `flush_interval` | A full node differs from other executors, and the pages say how |
| `ChainsyncReloadFailed`; how long a transaction is held; copies for each site | Corrected |

**Test.** None can show this. The link check covers the new references.

# 3518: three replies departed from the reference

**Found by** the model tester of the clients.

**Symptom.** A pruned block and `/headers/+5` gave 200. Some errors were not JSON.

**Cause.** A cache still had the body, `u64::from_str` accepts a sign, and axum wrote its own rejections.

**Fix.** The handler checks the commit record and the sign. One layer converts every rejection.

**Tests.** `pruned_body_gets_404_although_a_cache_has_it`, `only_the_unconfirmed_endpoints_serve_uncommitted_blocks`.

# 290: one key's signature made an upgraded signer forget its stored chain

**Found by** the model tester of the fix for [531](531-signed-headers-get-an-unknown-source.md), which caused it.

**Symptom.** A stolen key signed the main tip of a signer of 0.3.0. After the upgrade, with the honest source down, the signer committed another source's lighter fork.

**Cause.** A main tip with any stored signature needed no source. But each key's highest signature is stored, also above the signed block.

**Fix.** The exemption needs stored tips of sources, which an upgraded store lacks.

**Failed attempts.** Requiring a quorum of stored signatures caused [542](542-unequal-signatures-get-an-unknown-source.md) and [545](545-signed-tip-is-inferred.md).

**Test.** `signature_of_one_key_does_not_end_the_chain_of_an_upgraded_store`.

//! The JSON forms of the core's types. Byte strings are hex, in wire order.

use chainsync_core::{BlockHash, BlockId, BlockSignature, PublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
#[serde(remote = "BlockHash")]
pub(crate) struct HashText(#[serde(with = "hex")] [u8; 32]);

#[derive(Serialize, Deserialize)]
#[serde(remote = "BlockId")]
pub(crate) struct BlockText {
    height: u64,
    #[serde(with = "HashText")]
    hash: BlockHash,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "PublicKey")]
struct KeyText(#[serde(with = "hex")] [u8; 32]);

#[derive(Serialize, Deserialize)]
struct SignatureText {
    #[serde(with = "KeyText")]
    signer: PublicKey,
    #[serde(with = "BlockText")]
    block: BlockId,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

pub(crate) fn serialize_signatures<S: Serializer>(
    signatures: &[BlockSignature],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(signatures.iter().map(|&BlockSignature { signer, block, signature }| {
        SignatureText { signer, block, signature }
    }))
}

pub(crate) fn deserialize_signatures<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<BlockSignature>, D::Error> {
    let convert =
        |SignatureText { signer, block, signature }| BlockSignature { signer, block, signature };
    Ok(Vec::deserialize(deserializer)?.into_iter().map(convert).collect())
}

pub(crate) mod snapshot_signatures {
    use chainsync_core::SnapshotId;
    use chainsync_core::wire::SnapshotSignature;

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Text {
        #[serde(with = "KeyText")]
        signer: PublicKey,
        #[serde(with = "BlockText")]
        block: BlockId,
        #[serde(with = "hex")]
        id: [u8; 32],
        #[serde(with = "hex")]
        signature: [u8; 64],
    }

    pub(crate) fn serialize<S: Serializer>(
        signatures: &[SnapshotSignature],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let convert = |&SnapshotSignature { signer, snapshot, signature }| Text {
            signer,
            block: snapshot.block,
            id: snapshot.manifest_hash,
            signature,
        };
        serializer.collect_seq(signatures.iter().map(convert))
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<SnapshotSignature>, D::Error> {
        let convert = |Text { signer, block, id, signature }| SnapshotSignature {
            signer,
            snapshot: SnapshotId { block, manifest_hash: id },
            signature,
        };
        Ok(Vec::deserialize(deserializer)?.into_iter().map(convert).collect())
    }
}

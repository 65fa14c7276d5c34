//! The manifest, which is a mirror's only mutable file, and the catalogs that bound its length.

use std::ops::Range;

use chainsync_core::wire::SnapshotSignature;
use chainsync_core::{BlockHash, BlockId, BlockSignature, SnapshotId, Work};
use object_store::path::Path;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::text::{BlockText, HashText, deserialize_signatures, serialize_signatures};
use crate::{FormatError, Pack, require};

/// Keeps the arithmetic on heights from overflowing, and file names in the order of heights.
const MAX_HEIGHT: u64 = 999_999_999_999;
const MAX_HEADER_LENGTH: u32 = 1 << 20;
/// Far above the longest string of the format, which is a signature.
const MAX_STRING_LENGTH: usize = 4096;

/// The content of a mirror: the headers from height 1 to `tip`, and the bodies from
/// `first_body_height`. The catalogs, and then the packs, cover those heights in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// [`Manifest::FORMAT`].
    pub format: u32,
    /// Increases with each change.
    pub revision: u64,
    /// The last block, or genesis if there is no pack.
    #[serde(with = "BlockText")]
    pub tip: BlockId,
    /// The total work at `tip`.
    pub total_work: Work,
    /// The hash of the header at height 0.
    #[serde(with = "HashText")]
    pub genesis_hash: BlockHash,
    /// The length of every header.
    pub header_length: u32,
    /// The packs below this height have only headers, since a pruned node wrote them.
    pub first_body_height: u64,
    /// The headers above `tip`, which give the last blocks their confirmations.
    pub tail: Option<Tail>,
    /// The first blocks of the tail, with their bodies. See [`Manifest::get_tail_pack`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tail_pack: Option<Pack>,
    /// The newest commit signature of each signer, which may be of a block in the tail.
    #[serde(serialize_with = "serialize_signatures", deserialize_with = "deserialize_signatures")]
    pub signatures: Vec<BlockSignature>,
    /// In ascending order of height, up to `tip`.
    pub snapshots: Vec<Snapshot>,
    /// The signers' signatures of those snapshots.
    #[serde(
        default,
        skip_serializing_if = "Vec::is_empty",
        with = "crate::text::snapshot_signatures"
    )]
    pub snapshot_signatures: Vec<SnapshotSignature>,
    /// The lists of the older packs.
    pub catalogs: Vec<Catalog>,
    /// The newer packs. A later export may replace the last ones by a larger one and delete them, so
    /// a reader that misses a file reloads the manifest.
    pub packs: Vec<Pack>,
}

/// What the manifest lists for a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// The pack with that height.
    Pack(Pack),
    /// The catalog that lists that pack.
    Catalog(Catalog),
}

impl Manifest {
    /// The format that this release reads and writes.
    pub const FORMAT: u32 = 1;
    /// The path in the mirror.
    pub const PATH: &str = "manifest.json";
    /// Most bytes in a manifest. A mirror of 100 TB needs a tenth of it.
    pub const MAX_LENGTH: usize = 2 << 20;
    /// Most signatures of blocks, and most of snapshots.
    pub const MAX_SIGNATURE_COUNT: usize = 64;
    /// Most snapshots.
    pub const MAX_SNAPSHOT_COUNT: usize = 16;
    /// These bytes of the file include `revision` and `tip`, so a reader polls only them.
    pub const POLL_RANGE: Range<u64> = 0..160;

    /// Decodes and checks a manifest. Unknown fields are ignored.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        #[derive(Deserialize)]
        struct Version {
            format: u32,
        }
        let Version { format } = decode_json(bytes)?;
        if format != Self::FORMAT {
            return Err(FormatError::UnknownFormat(format));
        }
        let manifest: Self = decode_json(bytes)?;
        manifest.check_fields().map(|()| manifest)
    }

    /// Returns the content of the file.
    pub fn encode(&self) -> Vec<u8> {
        encode_json(self)
    }

    /// Returns `None` unless `height` is from 1 to that of the tip.
    pub fn find_entry(&self, height: u64) -> Option<Entry> {
        Catalog::find_pack(&self.packs, height).map(Entry::Pack).or_else(|| {
            let index = self.catalogs.partition_point(|it| it.last.height < height);
            self.catalogs.get(index).filter(|_| height > 0).copied().map(Entry::Catalog)
        })
    }

    /// Returns `tail_pack`, if its heights are the first ones of the tail.
    pub fn get_tail_pack(&self) -> Option<Pack> {
        let (pack, tail) = self.tail_pack.zip(self.tail)?;
        let heights = tail.first_height..=tail.last.height;
        (pack.first_height == tail.first_height && heights.contains(&pack.last.height))
            .then_some(pack)
    }

    /// Returns the path of `pack`. That of the tail is removed like the tail's headers.
    pub fn get_pack_path(&self, pack: Pack) -> Path {
        let path = pack.path();
        match path.filename().filter(|_| pack.first_height > self.tip.height) {
            Some(name) => Path::from_iter([Tail::DIRECTORY, name]),
            None => path,
        }
    }

    fn check_fields(&self) -> Result<(), FormatError> {
        let catalog_spans = self.catalogs.iter().map(|it| (it.first_height, it.last));
        let spans = catalog_spans.chain(self.packs.iter().map(|it| (it.first_height, it.last)));
        let last = check_spans(1, spans)?.unwrap_or(BlockId { height: 0, hash: self.genesis_hash });
        require(last == self.tip, "the last pack does not end at the tip")?;
        check_block_counts(&self.packs)?;
        if let Some(tail) = self.tail {
            check_spans(last.height + 1, [(tail.first_height, tail.last)].into_iter())?;
            require(tail.last.height - last.height <= Tail::MAX_COUNT, "the tail is too long")?;
        }
        let is_valid_length = (1..=MAX_HEADER_LENGTH).contains(&self.header_length);
        require(is_valid_length, "header_length is out of range")?;
        let is_valid_height = (1..=last.height + 1).contains(&self.first_body_height);
        require(is_valid_height, "first_body_height is out of range")?;
        let signature_count = self.signatures.len().max(self.snapshot_signatures.len());
        require(signature_count <= Self::MAX_SIGNATURE_COUNT, "it has too many signatures")?;
        require(self.snapshots.len() <= Self::MAX_SNAPSHOT_COUNT, "it has too many snapshots")
    }
}

/// Names an immutable list of consecutive packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The first height of the first pack.
    pub first_height: u64,
    /// The last block of the last pack.
    #[serde(with = "BlockText")]
    pub last: BlockId,
}

impl Catalog {
    /// The directory of all catalogs.
    pub const DIRECTORY: &str = "catalogs";
    /// Most packs in a catalog.
    pub const MAX_PACK_COUNT: usize = 512;
    /// Most bytes in a catalog. The longest that an export writes has under 90 kB.
    pub const MAX_LENGTH: usize = 128 << 10;

    /// The path in the mirror.
    pub fn path(&self) -> Path {
        let Self { first_height, last: BlockId { height, hash } } = self;
        let name = format!("{first_height:012}-{height:012}-{hash:?}.json");
        Path::from_iter([Self::DIRECTORY, &name])
    }

    /// Decodes and checks the content of the file.
    pub fn decode_packs(&self, bytes: &[u8]) -> Result<Vec<Pack>, FormatError> {
        require(bytes.len() <= Self::MAX_LENGTH, "the catalog is longer than 128 KiB")?;
        let packs: Vec<Pack> = decode_json(bytes)?;
        require(packs.len() <= Self::MAX_PACK_COUNT, "the catalog has too many packs")?;
        let last =
            check_spans(self.first_height, packs.iter().map(|it| (it.first_height, it.last)))?;
        require(last == Some(self.last), "the catalog does not end where the manifest says")?;
        check_block_counts(&packs).map(|()| packs)
    }

    /// Returns the content of the file that lists `packs`.
    pub fn encode_packs(packs: &[Pack]) -> Vec<u8> {
        encode_json(&packs)
    }

    /// Returns the one of the consecutive `packs` that has `height`.
    pub fn find_pack(packs: &[Pack], height: u64) -> Option<Pack> {
        let index = packs.partition_point(|it| it.last.height < height);
        packs.get(index).filter(|it| it.first_height <= height).copied()
    }
}

/// Names an immutable file of adjacent headers that the exporting node had not committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    /// The height after the mirror's tip.
    pub first_height: u64,
    /// The last header.
    #[serde(with = "BlockText")]
    pub last: BlockId,
    /// The total work at `last`.
    pub total_work: Work,
}

impl Tail {
    /// The directory of all tails.
    pub const DIRECTORY: &str = "tails";
    /// Most headers in a tail.
    pub const MAX_COUNT: u64 = Pack::MAX_BLOCK_COUNT;

    /// The path in the mirror.
    pub fn path(&self) -> Path {
        let Self { first_height, last: BlockId { height, hash }, .. } = self;
        let name = format!("{first_height:012}-{height:012}-{hash:?}.headers");
        Path::from_iter([Self::DIRECTORY, &name])
    }

    /// Returns the byte range of the headers at `heights`, which the tail must have.
    pub fn locate_headers(&self, header_length: u32, heights: Range<u64>) -> Range<u64> {
        let locate = |height| (height - self.first_height) * u64::from(header_length);
        locate(heights.start)..locate(heights.end)
    }
}

/// Names a nested mirror, which has the chain of a snapshot's chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The last executed block.
    #[serde(with = "BlockText")]
    pub block: BlockId,
    /// The snapshot's id.
    #[serde(with = "hex")]
    pub id: [u8; 32],
    /// The total length of the chunks.
    pub length: u64,
}

impl Snapshot {
    /// The directory of all snapshots.
    pub const DIRECTORY: &str = "snapshots";

    /// Returns the id by which an anchor or a signature names it.
    pub fn to_snapshot_id(&self) -> SnapshotId {
        SnapshotId { block: self.block, manifest_hash: self.id }
    }

    /// The root of the nested mirror.
    pub fn path(&self) -> Path {
        let name = format!("{:012}-{}", self.block.height, hex::encode(self.id));
        Path::from_iter([Self::DIRECTORY, &name])
    }
}

/// Checks that the pairs of first height and last block are consecutive, and returns the last block.
fn check_spans(
    mut next_height: u64,
    spans: impl Iterator<Item = (u64, BlockId)>,
) -> Result<Option<BlockId>, FormatError> {
    let mut last_block = None;
    for (first_height, last) in spans {
        let is_next =
            first_height == next_height && (first_height..=MAX_HEIGHT).contains(&last.height);
        require(is_next, "the heights of the packs are not consecutive")?;
        (next_height, last_block) = (last.height + 1, Some(last));
    }
    Ok(last_block)
}

fn check_block_counts(packs: &[Pack]) -> Result<(), FormatError> {
    let is_bounded = packs.iter().all(|it| it.block_count() <= Pack::MAX_BLOCK_COUNT);
    require(is_bounded, "a pack has too many blocks")
}

/// Returns the bytes between the quotes of the longest string in `json`.
fn measure_longest_string(json: &[u8]) -> usize {
    let (mut max_length, mut start, mut bytes) = (0, None, json.iter().enumerate());
    while let Some((index, byte)) = bytes.next() {
        match (byte, start) {
            (b'"', None) => start = Some(index + 1),
            (b'"', Some(first)) => (max_length, start) = (max_length.max(index - first), None),
            (b'\\', Some(_)) => drop(bytes.next()),
            _ => {}
        }
    }
    max_length.max(start.map_or(0, |first| json.len() - first))
}

fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    require(bytes.len() <= Manifest::MAX_LENGTH, "the file is longer than 2 MiB")?;
    // An error of `serde_json` quotes a whole string, with up to 6 bytes for each of its own.
    require(measure_longest_string(bytes) <= MAX_STRING_LENGTH, "a string is longer than 4 KiB")?;
    serde_json::from_slice(bytes)
        .map_err(|error| FormatError::Json(error.to_string().escape_debug().take(200).collect()))
}

fn encode_json(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = serde_json::to_vec(value).expect("the format has no maps");
    bytes.push(b'\n');
    bytes
}

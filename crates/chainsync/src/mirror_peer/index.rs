//! Locates headers and bodies in one revision of a mirror.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::wire::{AnnouncedLimit, BlockReference, Claim, MAX_HEADER_COUNT};
use chainsync_core::{BlockHash, BlockId, Chain, Reservation};
use chainsync_mirror::object_store::path::Path;
use chainsync_mirror::{BodyOffsets, Catalog, Entry, Manifest, Pack, Tail};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::client::{Client, ReadError, ReadResult};

/// Covers the pages of offsets (1 MiB), the catalogs, the skeletons and the hashes.
pub(super) const CACHE_BYTES: usize = 1536 << 10;
/// The offsets of this many blocks are read together.
const PAGE_BLOCK_COUNT: u64 = 1 << 16;
const MAX_CACHED_COUNT: usize = 4;
/// Exceeds the entries of a skeleton and its refill.
const MAX_HASH_COUNT: usize = 2048;

/// Consecutive bytes of one file.
#[derive(Clone, Debug)]
pub(super) struct Extent {
    pub(super) path: Path,
    pub(super) range: Range<u64>,
}

type Cell<T> = Arc<OnceCell<Arc<T>>>;

/// The last values that were used, by their first height. Concurrent users share one load.
#[derive(Debug)]
struct Cache<T>(Mutex<VecDeque<(u64, Cell<T>)>>);

impl<T> Cache<T> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn get_cell(&self, height: u64) -> Cell<T> {
        let mut entries = self.0.lock();
        let index = entries.iter().position(|entry| entry.0 == height);
        let entry =
            index.and_then(|index| entries.remove(index)).unwrap_or((height, Arc::default()));
        entries.truncate(MAX_CACHED_COUNT - 1);
        entries.push_front(entry.clone());
        entry.1
    }

    async fn load(
        &self,
        height: u64,
        load: impl Future<Output = ReadResult<T>>,
    ) -> ReadResult<Arc<T>> {
        self.get_cell(height).get_or_try_init(async || load.await.map(Arc::new)).await.cloned()
    }
}

#[derive(Debug)]
pub(super) struct Index {
    pub(super) client: Arc<Client>,
    pub(super) chain: Arc<dyn Chain>,
    pub(super) manifest: Manifest,
    /// The bytes of the manifest at [`Manifest::POLL_RANGE`].
    prefix: Vec<u8>,
    /// The time that the read of the manifest took.
    pub(super) round_trip: Duration,
    catalogs: Cache<Vec<Pack>>,
    pages: Cache<BodyOffsets>,
    /// That of a pack is empty if it could not be read.
    skeletons: Cache<Vec<BlockId>>,
    /// Header requests name the blocks of the last skeletons, and the last ones of earlier replies.
    hashes: Mutex<BTreeMap<u64, BlockHash>>,
    /// The connection does not wait for this check, since each serial read takes a part of the hold.
    has_valid_tail: OnceCell<bool>,
    /// The tail that was removed from `manifest`, since it could not be read or was no chain.
    ignored_tail: Option<Tail>,
    _reservations: [Reservation; 2],
}

impl Index {
    pub(super) async fn load(client: Arc<Client>, chain: Arc<dyn Chain>) -> ReadResult<Self> {
        let cache_reservation = client.reserve_bytes(CACHE_BYTES)?;
        let started_at = Instant::now();
        let (bytes, reservation) =
            client.read_document(&Manifest::PATH.into(), Manifest::MAX_LENGTH).await?;
        let round_trip = started_at.elapsed();
        let manifest = Manifest::decode(&bytes)?;
        if manifest.genesis_hash != chain.hash_header(chain.genesis_header())
            || manifest.header_length as usize != chain.header_length()
        {
            let hash = chain.format_hash(&manifest.genesis_hash);
            return Err(ReadError::Incompatible(format!(
                "the mirror has another chain, whose genesis hash is {hash}"
            )));
        }
        Ok(Self {
            prefix: bytes[..bytes.len().min(Manifest::POLL_RANGE.end as usize)].to_vec(),
            round_trip,
            client,
            chain,
            manifest,
            catalogs: Cache::new(),
            pages: Cache::new(),
            skeletons: Cache::new(),
            hashes: Mutex::default(),
            has_valid_tail: OnceCell::new(),
            ignored_tail: None,
            _reservations: [cache_reservation, reservation],
        })
    }

    /// Returns whether the manifest has no tail or a valid one. Concurrent callers share one read.
    /// A short file and a status such as 403 look like temporary errors, so every error counts.
    async fn has_valid_tail(&self) -> bool {
        let Some(tail) = self.manifest.tail else { return true };
        let check = async || {
            let warn = |error: &ReadError| {
                let error = error.to_string();
                tracing::warn!(error, "ignoring the uncommitted headers of a mirror");
            };
            self.check_tail(tail).await.inspect_err(warn).is_ok()
        };
        *self.has_valid_tail.get_or_init(check).await
    }

    /// Checks the part of `tail` that can share a reply with the last committed headers.
    async fn check_tail(&self, tail: Tail) -> ReadResult {
        let end_height =
            (tail.last.height + 1).min(tail.first_height + u64::from(MAX_HEADER_COUNT));
        let (length, mut hash) = (self.manifest.header_length, self.manifest.tip.hash);
        let range = tail.locate_headers(length, tail.first_height..end_height);
        let _reservation = self.client.reserve_bytes((range.end - range.start) as usize)?;
        let bytes = self.client.read_for_search(&tail.path(), range).await?;
        let is_linked = bytes.chunks_exact(length as usize).all(|header| {
            let parent = std::mem::replace(&mut hash, self.chain.hash_header(header));
            self.chain.parse_header(header).parent == parent
        });
        match is_linked && (end_height <= tail.last.height || hash == tail.last.hash) {
            true => Ok(()),
            false => Err(ReadError::Corrupt(format!("{} is no chain", tail.path()))),
        }
    }

    /// Returns the current revision without this one's tail, if that is damaged.
    pub(super) async fn replace_damaged_tail(&self) -> ReadResult<Option<Self>> {
        if self.has_valid_tail().await {
            return Ok(None);
        }
        let mut index = Self::load(self.client.clone(), self.chain.clone()).await?;
        index.ignored_tail = index.manifest.tail.take_if(|tail| Some(*tail) == self.manifest.tail);
        Ok(Some(index))
    }

    /// Returns the current revision, if it is another one or its tail has become valid.
    pub(super) async fn reload(&self) -> ReadResult<Option<Self>> {
        if let Some(index) = self.replace_damaged_tail().await? {
            return Ok(Some(index));
        }
        let range = 0..self.prefix.len() as u64;
        if self.client.read_bytes(&Manifest::PATH.into(), range).await? == self.prefix {
            match self.ignored_tail {
                Some(tail) if self.check_tail(tail).await.is_ok() => {}
                _ => return Ok(None),
            }
        }
        Self::load(self.client.clone(), self.chain.clone()).await.map(Some)
    }

    /// Fails if the headers below `end_height` include some of a damaged tail.
    pub(super) async fn require_valid_headers(&self, end_height: u64) -> ReadResult {
        let is_valid = end_height <= self.manifest.tip.height + 1 || self.has_valid_tail().await;
        is_valid.then_some(()).ok_or(ReadError::NotListed)
    }

    pub(super) fn get_header_tip(&self) -> BlockId {
        self.manifest.tail.map_or(self.manifest.tip, |tail| tail.last)
    }

    pub(super) fn create_claim(&self) -> Claim {
        let (manifest, tip) = (&self.manifest, self.get_header_tip());
        Claim {
            height: tip.height,
            hash: Some(tip.hash),
            work: Some(manifest.tail.map_or(manifest.total_work, |tail| tail.total_work)),
            first_body_height: manifest.first_body_height,
            last_body_height: Some(
                manifest.get_tail_pack().map_or(manifest.tip, |it| it.last).height,
            ),
        }
    }

    /// The exporting node has committed the blocks of the packs, and none of the tail.
    pub(super) fn create_limit(&self, reorg_count: u32) -> AnnouncedLimit {
        let unchallenged_height = self.get_header_tip().height;
        AnnouncedLimit {
            unchallenged_height,
            reorg_count,
            ..AnnouncedLimit::new(self.manifest.tip)
        }
    }

    async fn find_pack(&self, height: u64) -> ReadResult<Pack> {
        let catalog = match self.manifest.find_entry(height).ok_or(ReadError::NotListed)? {
            Entry::Pack(pack) => return Ok(pack),
            Entry::Catalog(catalog) => catalog,
        };
        let load = async {
            let _guard = self.client.catalog_lock.lock().await;
            let started_at = Instant::now();
            let (bytes, _reservation) =
                self.client.read_document(&catalog.path(), Catalog::MAX_LENGTH).await?;
            self.client.search_timer.record_bytes(started_at);
            Ok(catalog.decode_packs(&bytes)?)
        };
        let packs = self.catalogs.load(catalog.first_height, load).await?;
        Catalog::find_pack(&packs, height).ok_or(ReadError::NotListed)
    }

    /// Returns the bytes of the headers at `heights`, in order.
    pub(super) async fn locate_headers(&self, mut heights: Range<u64>) -> ReadResult<Vec<Extent>> {
        let (mut extents, length) = (Vec::new(), self.manifest.header_length);
        while !heights.is_empty() {
            if let Some(tail) = self.manifest.tail.filter(|it| it.first_height <= heights.start) {
                if heights.end > tail.last.height + 1 {
                    return Err(ReadError::NotListed);
                }
                extents.push(Extent {
                    path: tail.path(),
                    range: tail.locate_headers(length, heights),
                });
                break;
            }
            let pack = self.find_pack(heights.start).await?;
            let part = heights.start..heights.end.min(pack.heights().end);
            heights.start = part.end;
            extents.push(Extent { path: pack.path(), range: pack.locate_headers(length, part) });
        }
        Ok(extents)
    }

    /// Returns the offsets of `height` and of its neighbors in its pack.
    pub(super) async fn load_offsets(&self, height: u64) -> ReadResult<(Pack, Arc<BodyOffsets>)> {
        if height < self.manifest.first_body_height {
            return Err(ReadError::NotListed);
        }
        let pack = match self.manifest.get_tail_pack() {
            Some(pack) if pack.heights().contains(&height) => pack,
            _ => self.find_pack(height).await?,
        };
        let start = height - (height - pack.first_height) % PAGE_BLOCK_COUNT;
        let heights = start..pack.heights().end.min(start + PAGE_BLOCK_COUNT);
        let load = async {
            let range = pack.locate_offsets(self.manifest.header_length, heights.clone());
            let bytes = self.client.read_bytes(&self.manifest.get_pack_path(pack), range).await?;
            Ok(pack.decode_offsets(heights, &bytes)?)
        };
        Ok((pack, self.pages.load(start, load).await?))
    }

    fn list_named_blocks(&self) -> [BlockId; 3] {
        let genesis = BlockId { height: 0, hash: self.manifest.genesis_hash };
        [genesis, self.manifest.tip, self.get_header_tip()]
    }

    /// Returns the height among `heights` whose hash is `hash`, if that is known without a read.
    pub(super) fn find_known_height(&self, heights: Range<u64>, hash: BlockHash) -> Option<u64> {
        let hashes = self.hashes.lock();
        let cached = hashes.range(heights.clone()).map(|(&height, &hash)| BlockId { height, hash });
        let mut blocks = cached.chain(self.list_named_blocks());
        blocks.find(|it| it.hash == hash && heights.contains(&it.height)).map(|it| it.height)
    }

    /// Returns the entries from `height` on of the skeleton of its pack, if that has `height`.
    pub(super) async fn read_pack_skeleton(&self, height: u64) -> ReadResult<Vec<BlockHash>> {
        if height > self.manifest.tip.height {
            return Ok(Vec::new());
        }
        let pack = self.find_pack(height).await?;
        let Some(start) = pack.iter_skeleton_heights().position(|it| it == height) else {
            return Ok(Vec::new());
        };
        let load = async {
            let range = pack.locate_skeleton(self.manifest.header_length);
            let bytes = self.client.read_once(&pack.path(), range).await.unwrap_or_default();
            Ok(pack.decode_skeleton(&bytes).unwrap_or_default())
        };
        let entries = self.skeletons.load(pack.first_height, load).await?;
        Ok(entries.iter().skip(start).map(|entry| entry.hash).collect())
    }

    pub(super) async fn read_hash(&self, height: u64) -> ReadResult<BlockHash> {
        let named = self.list_named_blocks().into_iter().find(|it| it.height == height);
        if let Some(hash) = named.map(|it| it.hash).or(self.hashes.lock().get(&height).copied()) {
            return Ok(hash);
        }
        let Extent { path, range } = self.locate_headers(height..height + 1).await?.remove(0);
        Ok(self.record_header(height, &self.client.read_for_search(&path, range).await?))
    }

    /// Returns whether the mirror's chain has `block`. The header of its child shows that too, so the
    /// mirror can continue above a header that is damaged here and that another peer has supplied.
    async fn has_block_or_child(&self, block: BlockId) -> ReadResult<bool> {
        let heights = block.height..(block.height + 2).min(self.get_header_tip().height + 1);
        if self.list_named_blocks().iter().any(|it| it.height == block.height) {
            return Ok(self.read_hash(block.height).await? == block.hash);
        }
        let extents = self.locate_headers(heights).await?;
        let reads =
            extents.iter().map(|it| self.client.read_for_search(&it.path, it.range.clone()));
        let results = join_all(reads).await;
        let length = self.chain.header_length();
        let has_block =
            results[0].as_ref().is_ok_and(|it| self.chain.hash_header(&it[..length]) == block.hash);
        let has_child = results
            .iter()
            .flatten()
            .flat_map(|it| it.chunks_exact(length))
            .any(|it| self.chain.parse_header(it).parent == block.hash);
        if has_block || has_child {
            self.record_hash(block.height, block.hash);
            return Ok(true);
        }
        results[0].clone().map(|_| false)
    }

    /// Caches and returns the hash of `header`, which this revision has at `height`.
    pub(super) fn record_header(&self, height: u64, header: &[u8]) -> BlockHash {
        let hash = self.chain.hash_header(header);
        self.record_hash(height, hash);
        hash
    }

    pub(super) fn record_hash(&self, height: u64, hash: BlockHash) {
        let mut hashes = self.hashes.lock();
        if hashes.len() == MAX_HASH_COUNT {
            let ends = [hashes.first_key_value(), hashes.last_key_value()].into_iter().flatten();
            let farthest = ends.map(|entry| *entry.0).max_by_key(|it| it.abs_diff(height));
            hashes.remove(&farthest.expect("the cache is full"));
        }
        hashes.insert(height, hash);
    }

    /// Returns the entries of `locator` that the mirror may have, and the index of the first that it is
    /// known to have without a read.
    pub(super) fn list_candidates(
        &self,
        locator: &[BlockReference],
    ) -> (Vec<BlockId>, Option<usize>) {
        let tip_height = self.get_header_tip().height;
        let entries =
            locator.iter().filter_map(|it| Some(BlockId { height: it.height?, hash: it.hash }));
        let entries: Vec<_> = entries.filter(|it| it.height <= tip_height).collect();
        let is_known =
            |it: &BlockId| self.find_known_height(it.height..it.height + 1, it.hash).is_some();
        let known_index = entries.iter().position(is_known);
        (entries, known_index)
    }

    /// Returns the height of the first entry of `locator` that the mirror has. The entries descend
    /// on one chain, so each round of concurrent reads narrows the candidates. One round usually
    /// covers all of them, which matters because the hold has a deadline. The search ends early at
    /// an entry that is at most `get_tolerance()` blocks below the first one.
    pub(super) async fn find_match(
        &self,
        locator: &[BlockReference],
        get_tolerance: impl Fn() -> u64,
    ) -> ReadResult<Option<u64>> {
        let (entries, known_index) = self.list_candidates(locator);
        let mut candidates = 0..known_index.unwrap_or(entries.len());
        while !candidates.is_empty() {
            let Range { start, end } = candidates;
            if entries
                .get(end)
                .is_some_and(|it| entries[start].height <= it.height + get_tolerance())
            {
                break;
            }
            let read_count = (end - start).min(self.client.count_search_reads());
            // The first entry is the likeliest match, so the first round includes it.
            let shift = usize::from(start > 0);
            let indexes = (0..read_count)
                .map(|it| start + (end - start) * (it + shift) / (read_count + shift));
            let indexes: Vec<_> = indexes.collect();
            // The first entry may be a corrupt header of another mirror, since no child vouched for it.
            let check_entry = async |(index, entry): (usize, BlockId)| match index {
                0 | 1 => self.has_block_or_child(entry).await,
                _ => Ok(self.read_hash(entry.height).await? == entry.hash),
            };
            let reads: Vec<_> = indexes.iter().map(|&it| check_entry((it, entries[it]))).collect();
            for (index, is_match) in indexes.into_iter().zip(join_all(reads).await) {
                if is_match? {
                    candidates.end = index;
                    break;
                }
                candidates.start = index + 1;
            }
        }
        Ok(entries.get(candidates.end).map(|it| it.height))
    }
}

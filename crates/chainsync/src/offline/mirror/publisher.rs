//! Publishes the revisions of a mirror, none of which restores less than the one before it.
//!
//! Other nodes may have other anchors, so a revision also keeps the headers and signatures that the
//! exporting node does not need.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use chainsync_core::{BlockHash, BlockSignature, Chain, CommitState};
use chainsync_mirror::{Catalog, Manifest, Pack};

use super::destination::Destination;
use super::pack_writer::WrittenPack;
use super::restore_plan::{RestoreConfig, RestorePlan};
use super::source::Source;
use super::tail::TailHeaders;
use super::tail_pack::write_tail_pack;
use super::{ExportError, inventory};

/// The manifest keeps this many packs after a new catalog. It exceeds the number that may be merged.
const MIN_LISTED_PACK_COUNT: usize = 64;

#[derive(Debug)]
pub(super) struct Publisher {
    chain: Arc<dyn Chain>,
    pub(super) destination: Destination,
    pub(super) config: RestoreConfig,
    /// Those of the published manifest. Empty if their file is damaged, since a restore ignores it then.
    tail: TailHeaders,
    /// Most blocks in a new tail pack.
    max_tail_body_count: u64,
}

/// A manifest that is not published yet.
#[derive(Debug)]
struct Revision {
    manifest: Manifest,
    tail: TailHeaders,
    plan: RestorePlan,
}

impl Revision {
    /// Orders the revisions of one tip by what they restore, with the node's anchor or any other.
    fn compute_rank(&self) -> (bool, u64, u64) {
        let signed_sum = self.manifest.signatures.iter().map(|it| it.block.height).sum();
        (self.plan.is_anchored, self.plan.height, signed_sum)
    }
}

impl Publisher {
    pub(super) fn new(
        chain: Arc<dyn Chain>,
        destination: Destination,
        config: RestoreConfig,
        max_tail_body_count: u64,
    ) -> Result<Self, ExportError> {
        let reader = &destination.reader;
        let tail = match TailHeaders::read(&*chain, reader) {
            Ok(tail) => tail,
            // A request that fails for a file which exists proves no damage.
            Err(error @ ExportError::Request(_)) if inventory::has_tail_file(reader)? => {
                return Err(error);
            }
            Err(_) => TailHeaders::new(&*chain, reader.manifest.tip, Default::default()),
        };
        Ok(Self { chain, destination, config, tail, max_tail_body_count })
    }

    pub(super) fn manifest(&self) -> &Manifest {
        self.destination.manifest()
    }

    /// Returns how far the published revision restores a node with `config`.
    pub(super) fn plan_restore(
        &self,
        config: &RestoreConfig,
        source: &Source,
    ) -> Result<RestorePlan, ExportError> {
        let tail = self.tail.describe_tail(&*self.chain, self.manifest());
        let manifest = Manifest { tail, ..self.manifest().clone() };
        config
            .plan_restore(&manifest, |height| self.read_hash(&manifest, &self.tail, source, height))
    }

    fn read_hash(
        &self,
        manifest: &Manifest,
        tail: &TailHeaders,
        source: &Source,
        height: u64,
    ) -> Result<Option<BlockHash>, ExportError> {
        if height >= manifest.tip.height {
            Ok(tail.get_hash(height))
        } else if height <= source.state.committed.height {
            source.read_hash(height).map(Some)
        } else {
            Ok(self.destination.reader.read_header(height)?.map(|it| self.chain.hash_header(&it)))
        }
    }

    /// Gives `manifest` the `tail`, and the newest signature of each signer on that chain.
    fn create_revision(
        &self,
        mut manifest: Manifest,
        tail: TailHeaders,
        source: &Source,
    ) -> Result<Revision, ExportError> {
        manifest.tail = tail.describe_tail(&*self.chain, &manifest);
        manifest.tail_pack = manifest
            .get_tail_pack()
            .filter(|it| tail.get_hash(it.last.height) == Some(it.last.hash));
        let mut signatures =
            Vec::from_iter(source.iter_signatures().chain(manifest.signatures.iter().copied()));
        signatures.retain(|it| it.is_valid(manifest.genesis_hash));
        signatures.sort_by_key(|it| it.block.height);
        let mut newest_signatures = BTreeMap::new();
        for signature @ BlockSignature { signer, block, .. } in signatures {
            if self.read_hash(&manifest, &tail, source, block.height)? == Some(block.hash) {
                newest_signatures.insert(signer, signature);
            }
        }
        // The keys that were removed from the anchor have the lowest signatures.
        manifest.signatures = newest_signatures.into_values().collect();
        manifest.signatures.sort_by_key(|it| Reverse(it.block.height));
        manifest.signatures.truncate(2 * CommitState::MAX_SIGNATURES);
        let read_hash = |height| self.read_hash(&manifest, &tail, source, height);
        let plan = self.config.plan_restore(&manifest, read_hash)?;
        Ok(Revision { manifest, tail, plan })
    }

    fn publish_revision(&mut self, revision: Revision, source: &Source) -> Result<(), ExportError> {
        let Revision { manifest, tail, plan } = revision;
        let height = self.plan_restore(&self.config, source)?.height;
        if let Some(defect) = plan.defect.filter(|_| plan.height < height) {
            return Err(ExportError::Regression { height, defect });
        }
        if let Some(entry) = manifest.tail.filter(|_| tail.bytes != self.tail.bytes) {
            self.destination.write_file(&entry.path(), tail.bytes.clone())?;
        }
        self.destination.publish_manifest(manifest)?;
        self.tail = tail;
        Ok(())
    }

    /// Publishes `manifest` with the published headers that are above its tip.
    pub(super) fn publish_manifest(
        &mut self,
        manifest: Manifest,
        source: &Source,
    ) -> Result<(), ExportError> {
        let tail = self.tail.select_descendants(manifest.tip);
        self.publish_revision(self.create_revision(manifest, tail, source)?, source)
    }

    /// Like [`Publisher::publish_manifest`]. If `manifest` ends at the node's last block, the node's own
    /// headers are the tail, unless those restore less.
    pub(super) fn publish_blocks(
        &mut self,
        manifest: Manifest,
        source: &Source,
    ) -> Result<(), ExportError> {
        let tip = manifest.tip;
        if tip != source.state.committed || tip.height == 0 {
            return self.publish_manifest(manifest, source);
        }
        let own_tail = TailHeaders::new(&*self.chain, tip, source.read_tail()?.into());
        let own = self.create_revision(manifest.clone(), own_tail, source)?;
        let kept = self.create_revision(manifest, self.tail.select_descendants(tip), source)?;
        // A replaced tail is removed only once the tip has risen, so mere length needs a new tip.
        let needs_file = tip != self.manifest().tip || kept.tail.bytes.is_empty();
        let is_longer = needs_file && own.tail.bytes.len() >= kept.tail.bytes.len();
        let prefers_own = (own.compute_rank(), is_longer) > (kept.compute_rank(), false);
        let mut revision = if prefers_own { own } else { kept };
        revision.manifest.tail_pack = write_tail_pack(
            (&revision.manifest, &revision.tail),
            self.max_tail_body_count,
            source,
            &self.destination,
        )?;
        self.publish_revision(revision, source)
    }

    /// Lists the pack, once it is durable, in place of those that it includes.
    pub(super) fn publish_pack(
        &mut self,
        WrittenPack { pack, total_work, has_bodies, completion }: WrittenPack,
        source: &Source,
    ) -> Result<(), ExportError> {
        self.destination.reader.wait_for_task(completion)?;
        let mut manifest = self.manifest().clone();
        if manifest.packs.len() >= Catalog::MAX_PACK_COUNT + MIN_LISTED_PACK_COUNT {
            // It looks only at the heights of the manifest's own packs.
            inventory::remove_unlisted_files(&self.destination, &*self.chain)?;
            let packs: Vec<Pack> = manifest.packs.drain(..Catalog::MAX_PACK_COUNT).collect();
            let catalog =
                Catalog { first_height: packs[0].first_height, last: packs[packs.len() - 1].last };
            self.destination.write_file(&catalog.path(), Catalog::encode_packs(&packs))?;
            manifest.catalogs.push(catalog);
        }
        manifest.packs.retain(|it| it.first_height < pack.first_height);
        manifest.packs.push(pack);
        (manifest.tip, manifest.total_work) = (pack.last, total_work);
        if !has_bodies {
            manifest.first_body_height = pack.last.height + 1;
        }
        self.publish_blocks(manifest, source)
    }
}

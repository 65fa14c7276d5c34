//! Opens a store under an anchor, and finds the commits that the anchor accepts.

use std::collections::BTreeMap;

use chainsync_core::{
    Anchor, BlockId, Chain, ChainOrigin, ChainSummary, CommitState, LogId, PublicKey, Storage,
    StorageError,
};
use chainsync_store::{Access, Store};

use super::{OfflineError, StorePaths, open_store};

/// A checkpoint further above the commits is only searched for, so a conflict counts as its absence.
const MAX_COMPARED_COUNT: u64 = 1 << 18;

/// Fails if `anchor` or the store's own evidence contradicts a committed block. Every command that
/// passes commits on, or builds on them, opens the store here.
pub(super) fn open_anchored_store<'a>(
    chain: &dyn Chain,
    anchor: &Anchor,
    paths: impl Into<StorePaths<'a>>,
    access: Access,
) -> Result<(Store, CommitState), OfflineError> {
    let (store, recovered) = open_store(chain, paths, access)?;
    check_disputes(&store, anchor)?;
    match find_contradicting_checkpoint(&store, anchor)? {
        Some(height) => Err(OfflineError::CheckpointConflict { height }),
        None => Ok((store, recovered.state)),
    }
}

/// Returns the height of the first checkpoint of `anchor` that differs from a committed block.
pub(super) fn find_contradicting_checkpoint(
    store: &Store,
    anchor: &Anchor,
) -> Result<Option<u64>, StorageError> {
    for (&height, &hash) in anchor.checkpoints.range(..=store.get_commit_state().committed.height) {
        if !has_header(store, BlockId { height, hash })? {
            return Ok(Some(height));
        }
    }
    Ok(None)
}

/// Returns [`Store::list_disputing_chains`] without the chains that a checkpoint of `anchor` excludes.
pub(super) fn list_allowed_rivals(
    store: &Store,
    anchor: &Anchor,
) -> Result<Vec<ChainSummary>, StorageError> {
    let (records, mut rivals) = (store.get_commit_state().chain_records, Vec::new());
    for chain in store.list_disputing_chains()? {
        let has_excluded_sample = records.iter().any(|it| {
            (it.origin, it.tip, it.work) == (chain.origin, chain.tip, chain.work)
                && it.find_excluded_height(anchor).is_some()
        });
        let checkpoint =
            chain.fork.differing_height.and_then(|it| anchor.checkpoints.range(it..).next());
        let lacks_checkpoint = checkpoint
            .map_or(Ok(false), |(&height, &hash)| has_header(store, BlockId { height, hash }))?;
        rivals.extend((!has_excluded_sample && !lacks_checkpoint).then_some(chain));
    }
    Ok(rivals)
}

/// Fails if a node with `anchor` would refuse to open the store in `paths`, or a checkpoint contradicts a
/// commit up to `max_height`. Works beside a running node. A store that is absent or gives an I/O error
/// passes, since a start may create or repair it. Returns [`Store::list_ownership_warnings`].
#[cfg(feature = "cli")]
pub(crate) fn compare_checkpoints(
    chain: &dyn Chain,
    anchor: &Anchor,
    paths: StorePaths<'_>,
    max_height: u64,
) -> Result<Vec<String>, OfflineError> {
    use chainsync_store::{Genesis, OpenError, Options};

    let options =
        Options { requires_segment_directories: true, ..paths.create_options(Access::Snapshot) };
    let genesis = Genesis::from_chain(chain);
    let (store, recovered) = match Store::open(paths.data_directory, &genesis, &options) {
        Err(OpenError::Missing { .. } | OpenError::Io(_)) => return Ok(Vec::new()),
        result => result?,
    };
    let max_height = max_height.min(recovered.state.committed.height);
    for (&height, &hash) in anchor.checkpoints.range(..=max_height) {
        // Only a mismatch is worth the check of its links to the commit record.
        if store.read_headers(LogId::MAIN, height, 1).is_ok_and(|it| it.get(0).hash != hash)
            && matches!(has_header(&store, BlockId { height, hash }), Ok(false))
        {
            return Err(OfflineError::CheckpointConflict { height });
        }
    }
    Ok(store.list_ownership_warnings())
}

/// Fails if `store` has evidence that committed blocks are of the wrong chain.
pub(super) fn check_disputes(store: &Store, anchor: &Anchor) -> Result<(), OfflineError> {
    let state = store.get_commit_state();
    let height = state.committed.height;
    if let Some(conflict) = state.signer_conflict.filter(|it| it.applies_at(height)) {
        return Err(OfflineError::SignerConflict { signed_height: conflict.signed.height });
    }
    // A record without a tip may have lost the hashes that contradict the commits.
    let is_deep = |it: &ChainSummary| {
        it.fork.lacks_block(height)
            || (it.fork.shared_height < height
                && (it.tip.is_none() || it.origin == ChainOrigin::ForkedSources))
    };
    match ChainSummary::iter_rivals(list_allowed_rivals(store, anchor)?.into_iter(), height)
        .find(is_deep)
    {
        Some(chain) => Err(OfflineError::DeepFork { fork_height: chain.fork.shared_height }),
        None => Ok(()),
    }
}

pub(super) fn has_header(store: &Store, block: BlockId) -> Result<bool, StorageError> {
    if block.height >= store.get_header_count() {
        return store.is_descendant(block);
    }
    store.check_ancestry(block.height)?;
    Ok(store.read_headers(LogId::MAIN, block.height, 1)?.get(0).hash == block.hash)
}

/// Returns the height that a quorum of `anchor` covers. `votes` are signed heights of one chain.
/// As on a node, a revoked signature counts for nothing, and below the last checkpoint that decides.
pub(super) fn find_signed_height(
    anchor: &Anchor,
    votes: impl IntoIterator<Item = (PublicKey, u64)>,
) -> Option<u64> {
    let mut heights = BTreeMap::new();
    for (signer, height) in votes.into_iter().filter(|it| anchor.signers.contains(&it.0)) {
        heights.entry(signer).and_modify(|it| *it = height.max(*it)).or_insert(height);
    }
    let mut heights = Vec::from_iter(heights.into_values());
    heights.sort_unstable();
    let height = heights.into_iter().nth_back(anchor.get_quorum() - 1)?;
    (height > anchor.revoked_height && height >= anchor.last_checkpoint_height()).then_some(height)
}

/// The last commit that an anchor accepts.
#[derive(Clone, Copy, Debug)]
pub(super) struct TrustedCommit {
    pub(super) height: u64,
    /// Whether a quorum's signatures cover it.
    #[cfg_attr(not(feature = "mirrors"), expect(dead_code, reason = "only a mirror needs it"))]
    pub(super) is_signed: bool,
}

/// Takes the result of [`open_anchored_store`]. Commits above the last stored checkpoint are left out
/// if `anchor` has a higher one, since they may be of a chain that it excludes.
pub(super) fn find_trusted_commit(
    chain: &dyn Chain,
    anchor: &Anchor,
    store: &Store,
) -> Result<TrustedCommit, OfflineError> {
    let state = store.get_commit_state();
    let committed_height = state.committed.height;
    let checkpoint_height = anchor.find_checkpoint_height(committed_height);
    if let Some((&height, &hash)) = anchor.checkpoints.range(committed_height + 1..).next() {
        if has_header(store, BlockId { height, hash })? {
            return Ok(TrustedCommit { height: committed_height, is_signed: false });
        }
        let count = height - committed_height;
        if count <= MAX_COMPARED_COUNT
            && store.read_uncommitted_headers(count)?.len() as u64 == count
        {
            return Err(OfflineError::UncommittedConflict { height });
        }
        return match checkpoint_height {
            0 if committed_height > 0 => Err(OfflineError::UnreachedCheckpoint { height }),
            height => Ok(TrustedCommit { height, is_signed: false }),
        };
    }
    if anchor.signers.is_empty() {
        return Ok(TrustedCommit { height: committed_height, is_signed: false });
    }
    let main_votes = state.signatures.iter().map(|it| (it.signer, it.block));
    // The signature of a block outside the main log covers the parent of that branch.
    let side_votes = state.signer.signed_branches.iter().filter_map(|branch| {
        let mut headers = branch.headers.chunks_exact(chain.header_length());
        let height = branch.signature.block.height.checked_sub(headers.len() as u64)?;
        let hash = chain.parse_header(headers.next()?).parent;
        Some((branch.signature.signer, BlockId { height, hash }))
    });
    let mut votes = Vec::new();
    for (signer, block) in main_votes.chain(side_votes) {
        votes.extend(has_header(store, block)?.then_some((signer, block.height)));
    }
    let signed_height = find_signed_height(anchor, votes);
    match signed_height.unwrap_or(checkpoint_height).min(committed_height) {
        0 if committed_height > 0 => Err(OfflineError::NothingSigned),
        height => Ok(TrustedCommit { height, is_signed: signed_height.is_some() }),
    }
}

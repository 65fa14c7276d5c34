//! Signed anchors: trusted nodes sign what they commit, and any peer relays the signatures.
//! See `journal/signed-anchors.md`.

mod heartbeat;
mod inbox;
mod key;
mod quorum;
mod unlisted;

use std::collections::BTreeSet;

pub use heartbeat::{Heartbeat, HeartbeatTime, SignerState};
use inbox::Inbox;
pub use key::{BlockSignature, KeyError, PublicKey, SigningKey};
use quorum::{Conflict, Quorum, Vote};
use unlisted::UnlistedSignatures;

use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::tree::{HeaderNode, Result, Tree};
use crate::wire::{MAX_SIGNATURE_COUNT, Message};
use crate::{
    BlockId, Chain, CommitState, Config, DisconnectCause, PeerId, SignerStatus, SignersStatus,
    StallReason, Storage,
};

/// Least time between two signatures of this node, each of which every node of a fleet relays.
const SIGNING_INTERVAL: Seconds = 0.2;
/// Signatures of unlisted keys are relayed no more often than this, because anyone can make them.
const UNLISTED_RELAY_INTERVAL: Seconds = 1.0;
/// All signatures are sent again this often, so a receiver may drop any of them.
const REPEAT_INTERVAL: Seconds = 5.0;
/// Signatures trail the headers by the signers' commit time. Beyond this time or this number of
/// blocks they are late.
const MAX_SIGNING_DELAY: Seconds = 5.0;
const MAX_SIGNING_LAG: u64 = 16;
const MIN_REFETCH_DELAY: Seconds = 2.0;

/// Returns how far signers could have committed if they follow a lighter chain that a peer has
/// proven, as when a liar outweighs the honest chain above the signed block. That explains missing
/// signatures only while the signed block is as recent as the work rule requires of a commit.
pub(crate) fn find_lighter_chain_limit(
    tree: &Tree<impl Storage>,
    config: &Config,
    chain: &dyn Chain,
    unix_seconds: u64,
) -> u64 {
    let depth_seconds = chain.block_interval().as_secs_f64() * config.confirmation_depth as f64;
    let max_age = 2.0 * depth_seconds + config.get_max_tip_age(chain).as_secs_f64();
    let min_timestamp = unix_seconds.saturating_sub(max_age as u64);
    let height = tree.find_lighter_chain_height(config.confirmation_depth, min_timestamp);
    height.map_or(u64::MAX, |height| height.saturating_sub(config.confirmation_depth))
}

/// Signs, verifies and relays signatures, and marks the block that a quorum covers in the tree.
#[derive(Debug, Default)]
pub(crate) struct Signatures {
    signing_key: Option<SigningKey>,
    /// This node's newest signature, and when it was made.
    own_signature: Option<(BlockSignature, Seconds)>,
    /// The anchor's signers and quorum, as last applied.
    signers: BTreeSet<PublicKey>,
    signer_quorum: usize,
    inbox: Inbox,
    quorum: Quorum,
    unlisted: UnlistedSignatures,
    /// [`Tree::version`] when the quorum was last evaluated, unless its votes have changed since.
    evaluated_version: Option<u64>,
    /// What `informed_peers` were last sent.
    relayed: Vec<BlockSignature>,
    informed_peers: BTreeSet<PeerId>,
    unlisted_relayed_at: Seconds,
    repeated_at: Seconds,
    /// The backoff of [`Signatures::refetch_branches`], and the signed height that it is for.
    refetch_at: Seconds,
    refetch_delay: Seconds,
    refetch_height: u64,
    /// The height that signers could have committed.
    expected_height: u64,
    /// An earlier `expected_height` that still lacks a quorum, and when it was reached.
    awaited: Option<(u64, Seconds)>,
    is_quorum_late: bool,
}

impl Signatures {
    pub(crate) fn new(signing_key: Option<SigningKey>) -> Self {
        Self { signing_key, ..Self::default() }
    }

    pub(crate) fn set_signing_key(&mut self, signing_key: Option<SigningKey>) {
        (self.signing_key, self.own_signature, self.evaluated_version) = (signing_key, None, None);
    }

    /// Whether a commit above the last checkpoint needs a quorum. A signer follows the work rule
    /// instead, so that each signature is an independent judgment.
    fn is_quorum_required(&self, tree: &Tree<impl Storage>) -> bool {
        self.signing_key.is_none() && !tree.anchor.signers.is_empty()
    }

    /// The height up to which a quorum covers the main log, if this node requires one.
    pub(crate) fn get_signed_height(&self, tree: &Tree<impl Storage>) -> Option<u64> {
        let is_current = self.has_signers_of(tree);
        let height = tree.find_fork(tree.get_signed_node()).id.height;
        self.is_quorum_required(tree).then_some(if is_current { height } else { 0 })
    }

    fn has_signers_of(&self, tree: &Tree<impl Storage>) -> bool {
        (&self.signers, self.signer_quorum) == (&tree.anchor.signers, tree.anchor.get_quorum())
    }

    pub(crate) fn handle_signatures(&mut self, peer: PeerId, signatures: Vec<BlockSignature>) {
        for signature in signatures {
            self.inbox.push(peer, signature, self.signers.contains(&signature.signer));
        }
    }

    /// Runs one pass. `durable` is the last durable commit record.
    pub(crate) fn update(
        &mut self,
        now: Seconds,
        durable: &CommitState,
        tree: &mut Tree<impl Storage>,
        peers: &mut PeerTable,
    ) -> Result<()> {
        self.apply_anchor(tree)?;
        if self.evaluated_version != Some(tree.version) {
            self.quorum.locate_votes(tree)?;
        }
        self.sign_commit(now, durable, tree)?;
        self.check_received(now, tree, peers)?;
        if self.evaluated_version != Some(tree.version) {
            let node = self.quorum.find_signed_node(tree, self.signer_quorum, durable.committed)?;
            let is_required = self.is_quorum_required(tree);
            let node = self.find_released_node(tree, durable)?.into_iter().chain(node);
            tree.set_signed_node(node.max_by_key(|it| it.id.height).filter(|_| is_required));
            let signed_height = self.get_signed_height(tree).unwrap_or(u64::MAX);
            let blocks = self.quorum.list_missing_blocks(self.signer_quorum, signed_height);
            tree.missing_signed_blocks = blocks;
            self.evaluated_version = Some(tree.version);
        }
        // While signatures are late, a lighter chain may show why.
        let late_height = self.is_quorum_late.then(|| tree.get_signed_node().id.height + 1);
        tree.missing_signed_height =
            tree.missing_signed_blocks.iter().map(|block| block.height).min().or(late_height);
        self.relay_signatures(now, durable.deep_fork.is_some(), peers);
        self.refetch_branches(now, tree)
    }

    /// Signatures are not stored, so the released block stands for those that released it, unless
    /// the node has evidence against it.
    fn find_released_node(
        &self,
        tree: &Tree<impl Storage>,
        durable: &CommitState,
    ) -> Result<Option<HeaderNode>> {
        if tree.deep_fork.is_some() || self.quorum.get_conflict().is_some() {
            return Ok(None);
        }
        tree.locate(tree.get_genesis(), durable.released)
    }

    /// Searches discarded headers again for blocks that were signed later. The delay doubles, so a
    /// stolen key cannot keep restarting the download of the right branch.
    fn refetch_branches(&mut self, now: Seconds, tree: &mut Tree<impl Storage>) -> Result<()> {
        let signed_height = tree.get_signed_node().id.height;
        if std::mem::replace(&mut self.refetch_height, signed_height) != signed_height {
            (self.refetch_at, self.refetch_delay) =
                (self.refetch_at.min(now + MIN_REFETCH_DELAY), 0.0);
        }
        if now >= self.refetch_at && tree.refetch_unchecked_branches()? {
            self.refetch_delay = MIN_REFETCH_DELAY.max(2.0 * self.refetch_delay);
            self.refetch_at = now + self.refetch_delay;
        }
        Ok(())
    }

    /// Follows a change of the anchor's signers.
    fn apply_anchor(&mut self, tree: &mut Tree<impl Storage>) -> Result<()> {
        if self.has_signers_of(tree) {
            return Ok(());
        }
        tree.set_signed_node(None);
        (self.signers, self.signer_quorum) =
            (tree.anchor.signers.clone(), tree.anchor.get_quorum());
        self.quorum.reset(&self.signers);
        self.evaluated_version = None;
        for signature in self.signers.iter().filter_map(|key| self.unlisted.remove_key(key)) {
            self.quorum.insert(Vote::locate(signature, tree)?);
        }
        Ok(())
    }

    fn sign_commit(
        &mut self,
        now: Seconds,
        durable: &CommitState,
        tree: &Tree<impl Storage>,
    ) -> Result<()> {
        let block = durable.committed;
        let is_due = self.own_signature.is_none_or(|(signature, signed_at)| {
            signature.block != block && now - signed_at >= SIGNING_INTERVAL
        });
        let is_allowed = is_due && block.height > 0 && durable.deep_fork.is_none();
        let Some(key) = self.signing_key.as_ref().filter(|_| is_allowed) else { return Ok(()) };
        let signature = key.sign_block(tree.get_genesis().id.hash, block);
        self.own_signature = Some((signature, now));
        if self.signers.contains(&signature.signer) {
            self.quorum.insert(Vote::locate(signature, tree)?);
        }
        Ok(())
    }

    fn check_received(
        &mut self,
        now: Seconds,
        tree: &Tree<impl Storage>,
        peers: &mut PeerTable,
    ) -> Result<()> {
        self.inbox.retain_peers(|peer| peers.contains_key(peer));
        while let Some((peer, signature)) = self.inbox.pop(now, |signature| {
            self.unlisted.is_new(signature) && self.quorum.iter().all(|known| known != *signature)
        }) {
            let is_listed = self.signers.contains(&signature.signer);
            let vote = is_listed.then(|| Vote::locate(signature, tree)).transpose();
            // A corrupt header is repaired, and the signature is then checked again.
            let vote = vote.inspect_err(|_| self.inbox.push(peer, signature, true))?;
            match vote {
                Some(vote) if !self.quorum.is_improved_by(&vote) => {}
                _ if !signature.is_valid(tree.get_genesis().id.hash) => {
                    let reason = format!("invalid signature of height {}", signature.block.height);
                    peers.close(peer, DisconnectCause::Violation(reason));
                    self.inbox.retain_peers(|other| *other != peer);
                }
                Some(vote) => {
                    self.quorum.insert(vote);
                    self.evaluated_version = None;
                }
                None => self.unlisted.insert(peer, signature),
            }
        }
        Ok(())
    }

    /// Sends each peer what it has not been sent. During a deep fork that excludes this node's own
    /// signatures, which may be for the wrong chain.
    fn relay_signatures(&mut self, now: Seconds, has_deep_fork: bool, peers: &mut PeerTable) {
        for peer in self.informed_peers.extract_if(.., |peer| !peers.contains_key(peer)) {
            self.unlisted.remove_peer(peer);
        }
        let is_unlisted_due = now - self.unlisted_relayed_at >= UNLISTED_RELAY_INTERVAL;
        let withheld_key = self.signing_key.as_ref().filter(|_| has_deep_fork);
        let withheld_key = withheld_key.map(SigningKey::public_key);
        let own_signature = self.own_signature.map(|(signature, _)| signature);
        let own_signature = own_signature.filter(|it| !self.signers.contains(&it.signer));
        let unlisted =
            self.unlisted.iter().filter(|it| is_unlisted_due || self.relayed.contains(it));
        let all = unlisted.chain(self.quorum.iter()).chain(own_signature);
        let all: Vec<_> = all.filter(|signature| Some(signature.signer) != withheld_key).collect();
        if all.is_empty() {
            return self.relayed.clear();
        }
        let new: Vec<_> = all.iter().filter(|it| !self.relayed.contains(it)).copied().collect();
        if self.unlisted.iter().any(|signature| new.contains(&signature)) {
            self.unlisted_relayed_at = now;
        }
        let is_repeated = is_unlisted_due && now - self.repeated_at >= REPEAT_INTERVAL;
        if is_repeated {
            self.repeated_at = now;
        }
        for peer in peers.keys().copied().collect::<Vec<_>>() {
            let is_informed = !self.informed_peers.insert(peer) && !is_repeated;
            for chunk in if is_informed { &new } else { &all }.chunks(MAX_SIGNATURE_COUNT) {
                peers.send(peer, Message::Signatures(chunk.to_vec()));
            }
        }
        self.relayed = all;
    }

    /// Returns the stall of a node that has seen a quorum contradict another or its own commits.
    pub(crate) fn find_conflict(
        &self,
        tree: &Tree<impl Storage>,
        chain: &dyn Chain,
    ) -> Option<StallReason> {
        let conflict = self.quorum.get_conflict().filter(|_| self.is_quorum_required(tree));
        let Conflict { signed, other } = conflict?;
        let format_block = |block: BlockId| (block.height, chain.format_hash(&block.hash));
        let ((height, hash), (other_height, other_hash)) =
            (format_block(signed), format_block(other));
        Some(StallReason::SignerConflict { height, hash, other_height, other_hash })
    }

    /// Notes that the main log is deep enough above `height` for signers to commit it.
    pub(crate) fn expect_height(&mut self, now: Seconds, height: u64, tree: &Tree<impl Storage>) {
        let signed_height = self.get_signed_height(tree).unwrap_or(u64::MAX);
        // Against a heavier chain, the released block needs a quorum to vouch for it again.
        let is_unconfirmed = self.quorum.get_signed_height() < signed_height
            && tree.iter_tips().any(|tip| {
                tip.work > tree.get_main_tip().work && tree.find_fork(tip).id.height < signed_height
            });
        let height =
            if is_unconfirmed { height.max(signed_height.saturating_add(1)) } else { height };
        let awaited = self.awaited.filter(|(awaited_height, _)| signed_height < *awaited_height);
        self.awaited = (signed_height < height).then(|| awaited.unwrap_or((height, now)));
        self.expected_height = height;
        self.is_quorum_late = self.awaited.is_some_and(|(_, since)| {
            now - since > MAX_SIGNING_DELAY
                || signed_height == 0
                || height - signed_height > MAX_SIGNING_LAG
        });
    }

    /// Whether the signed height trails what signers should have committed, even if it is rising.
    pub(crate) fn is_quorum_late(&self) -> bool {
        self.is_quorum_late
    }

    /// Returns the cause if signatures are late, so that the node is not synced at its limit.
    pub(crate) fn find_missing_quorum(&self, committed_height: u64) -> Option<StallReason> {
        let (height, quorum) = (committed_height + 1, self.signer_quorum);
        let has_signed = |key: &&PublicKey| self.quorum.find_main_height(**key) >= Some(height);
        let signer_count = self.signers.iter().filter(has_signed).count();
        (self.is_quorum_late && signer_count < quorum && height <= self.expected_height)
            .then_some(StallReason::NoSignerQuorum { height, signer_count, quorum })
    }

    pub(crate) fn get_status(&self, tree: &Tree<impl Storage>) -> SignersStatus {
        let describe_signer = |key: &PublicKey| SignerStatus {
            public_key: key.to_string(),
            signed_height: self.quorum.find_main_height(*key).unwrap_or(0),
        };
        SignersStatus {
            signing_key: self.signing_key.as_ref().map(|key| key.public_key().to_string()),
            signed_height: self.get_signed_height(tree),
            quorum_tip_height: None,
            signers: tree.anchor.signers.iter().map(describe_signer).collect(),
        }
    }
}

//! Signers choose the chain, and followers follow them. Nodes that list the signers verify and
//! relay their heartbeats and commit signatures. See `journal/signers-and-followers.md`.

mod answer;
mod following;
mod heartbeat;
mod history;
mod inbox;
mod key;
mod lagging;
mod leases;
mod quorum;
mod relay;
mod report;
mod signing;
mod snapshots;
mod support;

use std::collections::BTreeMap;

pub use answer::{LeaseAnswer, Nonce};
pub use heartbeat::{Heartbeat, HeartbeatTime, SignerState};
use history::History;
use inbox::{Class, Inbox, Received};
pub use key::{BlockSignature, KeyError, PublicKey, SigningKey};
use leases::Leases;
pub use quorum::SignerConflict;
use quorum::{Quorum, Vote};
use relay::Relay;
use signing::Signer;
pub use snapshots::SnapshotSignature;
use snapshots::SnapshotVotes;
use support::Support;

use crate::clock::Clock;
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::tree::{Finality, HeaderNode, NamedNodes, Result, Tree};
use crate::{
    Anchor, BlockId, CommitState, Config, DisconnectCause, LogId, PeerId, Storage, WorkRule,
};

/// On the word of fewer keys than a quorum, chains are fetched at most this far above the height
/// that a quorum names. It bounds the download that a stolen key can cause.
const KEY_HEADER_QUOTA: u64 = 1 << 18;

/// Something that a signer has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Statement {
    Commit(BlockSignature),
    Heartbeat(Heartbeat),
    Snapshot(SnapshotSignature),
}

impl Statement {
    /// An upper bound on the bytes of a message that holds only this statement.
    fn get_frame_length(&self) -> usize {
        const FRAMING_LENGTH: usize = 16;
        FRAMING_LENGTH
            + match self {
                Self::Commit(signature) => size_of_val(signature),
                Self::Heartbeat(heartbeat) => size_of_val(heartbeat),
                Self::Snapshot(signature) => size_of_val(signature),
            }
    }

    fn get_signer(&self) -> PublicKey {
        match self {
            Self::Commit(signature) => signature.signer,
            Self::Heartbeat(heartbeat) => heartbeat.signer,
            Self::Snapshot(signature) => signature.signer,
        }
    }
}

/// Returns the `count`th highest of `values`, counting from 1.
fn find_nth_highest<T: Ord>(values: impl IntoIterator<Item = T>, count: usize) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(count - 1)
}

fn close_forger(peers: &mut PeerTable, id: PeerId, signer: PublicKey) {
    peers.close(id, DisconnectCause::Violation(format!("invalid signature of signer {signer}")));
}

/// What [`Signatures::update`] reads of the node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LocalState<'a> {
    pub(crate) now: Seconds,
    pub(crate) unix_seconds: u64,
    /// The last durable commit record.
    pub(crate) durable: &'a CommitState,
    pub(crate) is_synced: bool,
    pub(crate) rule: WorkRule,
    /// Peers get no body above this height; see [`crate::wire::LocalClaims::max_body_height`].
    pub(crate) max_body_height: u64,
    /// Whether a peer may relay a heartbeat, which a mirror cannot.
    pub(crate) may_hear_signers: bool,
}

/// Signs, verifies and relays statements, and marks the blocks that they name in the tree.
#[derive(Debug, Default)]
pub(crate) struct Signatures {
    signer: Option<Signer>,
    /// One for each of the anchor's signers.
    histories: BTreeMap<PublicKey, History>,
    quorum_size: usize,
    quorum: Quorum,
    support: Support,
    pub(crate) snapshots: SnapshotVotes,
    inbox: Inbox,
    relay: Relay,
    leases: Leases,
    /// [`Tree::version`] at the last evaluation, unless a statement was added or has expired since.
    evaluated_version: Option<u64>,
    /// The last result of [`Signatures::find_supported_height`].
    supported_height: u64,
    side_signatures: Vec<BlockSignature>,
    /// The main tip at the start. A signer that has named no tip since may still support it.
    stored_tip: BlockId,
    /// The time of the first pass.
    started_at: Option<Seconds>,
    /// The released block at the last evaluation.
    evaluated_release: BlockId,
    /// Whether a quorum of keys has signed blocks above the signed one that the main log lacks.
    lacks_signed_block: bool,
}

impl Signatures {
    /// `stored` is the recovered commit record.
    pub(crate) fn new(
        config: &Config,
        stored: &CommitState,
        tree: &mut Tree<impl Storage>,
    ) -> Self {
        let (quorum, stored_tip) = (Quorum::from_stored(stored), tree.get_main_tip().id);
        let leases = Leases::new(config.nonce_secret);
        let mut signatures = Self { quorum, leases, stored_tip, ..Self::default() };
        for signature in &stored.signatures {
            signatures.relay.insert(Statement::Commit(*signature), None);
        }
        signatures.set_signing_key(config.signing_key.clone(), tree);
        signatures
    }

    pub(crate) fn set_signing_key(
        &mut self,
        key: Option<SigningKey>,
        tree: &mut Tree<impl Storage>,
    ) {
        // Every reload sets the key, and an unchanged one keeps the times of its last statements.
        let public_key = key.as_ref().map(SigningKey::public_key);
        let unchanged = self.signer.take().filter(|it| Some(it.key.public_key()) == public_key);
        self.signer = unchanged.or(key.map(Signer::new));
        self.apply_anchor(tree);
    }

    /// Follows a change of the anchor or of the signing key.
    pub(crate) fn apply_anchor(&mut self, tree: &mut Tree<impl Storage>) {
        let anchor: &Anchor = &tree.anchor;
        let is_changed = self.quorum.revoke_signatures(anchor.revoked_height)
            || !self.histories.keys().eq(&anchor.signers)
            || self.quorum_size != anchor.get_quorum();
        if is_changed {
            let mut previous = std::mem::take(&mut self.histories);
            let take_history = |key: &PublicKey| (*key, previous.remove(key).unwrap_or_default());
            self.histories = anchor.signers.iter().map(take_history).collect();
            self.quorum_size = anchor.get_quorum();
            self.leases.set_signers(&anchor.signers);
            self.quorum.reset(&anchor.signers);
            self.support = Support::default();
        }
        self.snapshots.apply_anchor(anchor);
        tree.set_finality(Finality::new(anchor, self.signer.is_some()), is_changed);
        (self.evaluated_version, self.lacks_signed_block) = (None, false);
    }

    /// Whether the work rule may commit blocks above the signed one. A quorum's signature binds a
    /// signer like a checkpoint, so it waits until it has found that block.
    pub(crate) fn allows_work_rule(&self, tree: &Tree<impl Storage>) -> bool {
        // A release that a removed source brought must be withdrawn, and not just wait for depth.
        let has_foreign_release = tree.has_foreign_headers()
            && tree.find_best().map(|it| tree.find_fork(it).id.height)
                < Some(self.evaluated_release.height);
        tree.finality.uses_work_rule()
            && !has_foreign_release
            && !self.lacks_signed_block
            && self.quorum.get_conflict().is_none()
    }

    /// The highest signature of each signer on the main log, for the commit record. A signer whose
    /// chain a quorum contradicts stores that evidence instead, so that a restart does not clear it.
    pub(crate) fn list_stored_signatures(&self) -> Vec<BlockSignature> {
        self.quorum.select_signatures(self.signer.is_some() && self.lacks_signed_block)
    }

    /// The other signatures that the signed block depends on, as of the last evaluation.
    pub(crate) fn get_side_signatures(&self) -> &[BlockSignature] {
        &self.side_signatures
    }

    /// Adds a stored signature, if its key is still listed.
    pub(crate) fn restore_signature(
        &mut self,
        signature: BlockSignature,
        tree: &Tree<impl Storage>,
    ) -> Result<()> {
        if self.histories.contains_key(&signature.signer) && !self.quorum.contains(&signature) {
            self.quorum.insert(Vote::locate(signature, tree)?);
            self.relay.insert(Statement::Commit(signature), None);
        }
        Ok(())
    }

    pub(crate) fn get_conflict(&self) -> Option<SignerConflict> {
        self.quorum.get_conflict()
    }

    /// Queues the statements of listed signers. Anyone can make other keys, so theirs are dropped.
    pub(crate) fn handle_statements(
        &mut self,
        (now, unix_seconds): (Seconds, u64),
        peers: &mut PeerTable,
        id: PeerId,
        statements: impl Iterator<Item = Statement>,
    ) {
        let Some(peer) = peers.get_mut(&id) else { return };
        for statement in statements {
            // A peer cannot know which keys this node lists.
            peer.control_credit_mut().record_statement(now, statement.get_frame_length());
            let key = statement.get_signer();
            if !self.histories.contains_key(&key) {
                continue;
            }
            self.relay.record_input(now, id, &statement);
            let is_highest = |height| self.quorum.iter_key_heights(key).all(|it| it < height);
            let class = match statement {
                Statement::Heartbeat(_) => Class::Heartbeat(key),
                Statement::Commit(it) if is_highest(it.block.height) => Class::HighestCommit(key),
                Statement::Commit(_) => Class::Other,
                Statement::Snapshot(_) => Class::Snapshot(key),
            };
            if !self.relay.contains(&statement) {
                self.inbox.push(class, Received { peer: id, statement, unix_seconds });
            } else {
                peer.record_statement(now, class == Class::Heartbeat(key));
            }
        }
    }

    /// Sends the peer `id` no statement of `signer` before `resume_at`.
    pub(crate) fn handle_pause(&mut self, id: PeerId, signer: PublicKey, resume_at: Seconds) {
        if self.histories.contains_key(&signer) {
            self.relay.handle_pause(id, signer, resume_at);
        }
    }

    /// Makes the next nonce of this node cover `nonce`, and asks `signers` for their answers.
    pub(crate) fn handle_lease_request(&mut self, id: PeerId, nonce: Nonce, signers: &[PublicKey]) {
        self.leases.handle_request(id, nonce, signers);
        if signers.iter().any(|key| self.histories.contains_key(key)) {
            self.relay.record_shared_signer(id);
        }
    }

    /// Verifies `answer` at once: a key has few new ones in a second, and an invalid one bans its sender.
    pub(crate) fn handle_lease_answer(
        &mut self,
        clock: &Clock,
        (id, answer): (PeerId, &LeaseAnswer),
        tree: &Tree<impl Storage>,
        peers: &mut PeerTable,
    ) -> Result<()> {
        let Some(peer) = peers.get_mut(&id) else { return Ok(()) };
        let (times, heartbeat) = ((clock.now(), clock.unix_seconds()), answer.heartbeat);
        let statement = Statement::Heartbeat(heartbeat);
        if let Some(nonce_at) = self.leases.find_new_nonce(answer)
            && let Some(history) = self.histories.get_mut(&heartbeat.signer)
        {
            let is_valid = answer.is_valid()
                && (self.relay.contains(&statement)
                    || heartbeat.is_valid(tree.get_genesis().id.hash));
            if !is_valid {
                close_forger(peers, id, heartbeat.signer);
                return Ok(());
            }
            peer.control_credit_mut().add_bytes(answer.get_length() as f64);
            history.record_answer(clock, nonce_at, heartbeat);
            self.leases.relay_answer(answer, Some(id), peers);
            // The lease must not count for an earlier heartbeat while this one waits in the inbox.
            if history.is_new(clock.unix_seconds(), &heartbeat) {
                self.insert_statement(times, statement, Some(id), tree)?;
            }
        }
        self.handle_statements(times, peers, id, [statement].into_iter());
        Ok(())
    }

    /// Sends the nonces that are due, and on a signer, the answers to those of its peers.
    pub(crate) fn update_leases(&mut self, clock: &Clock, peers: &mut PeerTable) {
        let key = self.signer.as_ref().map(|signer| &signer.key);
        if let Some(nonce) =
            self.leases.send_requests(clock, key.map(SigningKey::public_key), peers)
            && let Some(key) = key
            && let Some(heartbeat) = self.histories[&key.public_key()].get_latest()
        {
            self.leases.relay_answer(&key.sign_answer(*heartbeat, nonce), None, peers);
        }
    }

    /// Runs one pass.
    pub(crate) fn update(
        &mut self,
        local: LocalState<'_>,
        tree: &mut Tree<impl Storage>,
        peers: &mut PeerTable,
    ) -> Result<()> {
        if self.histories.is_empty() {
            return Ok(());
        }
        for history in self.histories.values_mut() {
            if history.remove_expired(local.unix_seconds) | history.expire_by_arrival(local.now) {
                // The evaluation that restores it may fail on a corrupt record.
                tree.withdraw_quorum_tip();
                self.evaluated_version = None;
            }
        }
        self.reset_heights_in_outage();
        // A corrupt header record delays only what depends on it.
        let results = [
            self.check_received(local, tree, peers),
            self.evaluate(local.durable, tree),
            self.update_support(local, tree, !peers.is_empty()),
        ];
        let result = results.into_iter().try_for_each(|result| result);
        let result = result.and_then(|()| tree.update_source_forks(local.rule));
        // A signer with evidence against its own chain names no block of it.
        let is_disputed = tree.iter_disputing_chains().next().is_some()
            || self.quorum.get_conflict().is_some()
            || tree.find_recorded_chain(crate::ChainOrigin::ForkedSources).is_some();
        let genesis = tree.get_genesis().id;
        let (committed, tip) = match is_disputed {
            true => (genesis, genesis),
            false if self.lacks_signed_block => (genesis, tree.get_chosen_tip().id),
            false => (tree.find_attested_block(local.durable.committed), tree.get_chosen_tip().id),
        };
        // The state is that of the last pass, and a synced signer's lower tip would withdraw blocks.
        let awaits_source =
            tree.has_foreign_headers() || tree.finality.get_unsourced_work().is_some();
        let is_synced = local.is_synced && !is_disputed && !awaits_source;
        let state = self.exclude_withheld_blocks(
            SignerState { committed, tip, is_synced },
            local.max_body_height,
            tree,
        );
        let heartbeat = self.create_heartbeat(
            (local.now, local.unix_seconds),
            genesis,
            state,
            awaits_source && !is_disputed,
        );
        let result =
            result.and_then(|()| match self.create_snapshot_signature(committed, tree)? {
                None => self.create_signature(local.now, committed, tree),
                statement => Ok(statement),
            });
        for statement in heartbeat.iter().chain(result.iter().flatten()) {
            self.insert_statement((local.now, local.unix_seconds), *statement, None, tree)?;
        }
        self.started_at.get_or_insert(local.now);
        self.update_quorum_height(local.now, tree);
        self.relay.retain(|statement| match statement {
            Statement::Commit(signature) => self.quorum.contains(signature),
            Statement::Snapshot(signature) => self.snapshots.contains(signature),
            Statement::Heartbeat(heartbeat) => {
                self.histories.get(&heartbeat.signer).and_then(History::get_current)
                    == Some(heartbeat)
            }
        });
        self.relay.send_statements(local.now, peers);
        result.and_then(|_| tree.refetch_unchecked_branches(local.now, self.find_signed_height()))
    }

    /// Returns the height that a quorum of keys has signed on any chain, located or not.
    fn find_signed_height(&self) -> u64 {
        let heights =
            self.histories.keys().filter_map(|it| self.quorum.iter_key_heights(*it).max());
        find_nth_highest(heights, self.quorum_size).unwrap_or(0)
    }

    fn check_received(
        &mut self,
        local: LocalState<'_>,
        tree: &Tree<impl Storage>,
        peers: &mut PeerTable,
    ) -> Result<()> {
        let (now, genesis_hash) = (local.now, tree.get_genesis().id.hash);
        self.inbox.retain_peers(|peer| peers.contains_key(peer));
        // Heartbeats must not wait for the repair of a signed block's record.
        let is_current = self.evaluated_version == Some(tree.version);
        let result = if is_current { Ok(()) } else { self.quorum.locate_votes(tree) };
        while let Some(received) =
            self.inbox.pop(now, |Received { statement, unix_seconds, .. }| {
                self.histories.get(&statement.get_signer()).is_some_and(|history| match statement {
                    Statement::Commit(signature) => !self.quorum.contains(signature),
                    Statement::Heartbeat(heartbeat) => history.is_new(*unix_seconds, heartbeat),
                    Statement::Snapshot(it) => self.snapshots.is_new(it.signer, it.snapshot),
                })
            })
        {
            let Received { peer: id, statement, unix_seconds } = received;
            let is_valid = match statement {
                Statement::Heartbeat(heartbeat) => heartbeat.is_valid(genesis_hash),
                Statement::Snapshot(signature) => signature.is_valid(genesis_hash),
                Statement::Commit(signature) => {
                    // A corrupt header is repaired, and the signature is then checked again.
                    let vote = Vote::locate(signature, tree)
                        .inspect_err(|_| self.inbox.push(Class::Other, received))?;
                    if !self.quorum.is_improved_by(&vote) {
                        continue;
                    }
                    signature.is_valid(genesis_hash)
                }
            };
            if !is_valid {
                close_forger(peers, id, statement.get_signer());
                self.inbox.retain_peers(|other| *other != id);
            } else {
                self.insert_statement((now, unix_seconds), statement, Some(id), tree)?;
                self.handle_statements((now, unix_seconds), peers, id, [statement].into_iter());
            }
        }
        result
    }

    /// Adds a valid statement of a listed signer.
    fn insert_statement(
        &mut self,
        (now, unix_seconds): (Seconds, u64),
        statement: Statement,
        origin: Option<PeerId>,
        tree: &Tree<impl Storage>,
    ) -> Result<()> {
        match statement {
            Statement::Commit(signature) => self.quorum.insert(Vote::locate(signature, tree)?),
            Statement::Snapshot(signature) => self.snapshots.insert(signature),
            Statement::Heartbeat(heartbeat) => {
                let history = self.histories.entry(heartbeat.signer).or_default();
                history.insert(now, unix_seconds, heartbeat);
                if history.is_answer_outdated(heartbeat.state) {
                    self.leases.request_renewal(heartbeat.signer);
                }
            }
        }
        self.relay.insert(statement, origin);
        self.evaluated_version = None;
        Ok(())
    }

    /// Finds the named blocks after a change of the statements or of the tree.
    pub(crate) fn evaluate(
        &mut self,
        durable: &CommitState,
        tree: &mut Tree<impl Storage>,
    ) -> Result<()> {
        if (self.evaluated_version, self.evaluated_release)
            == (Some(tree.version), durable.released)
        {
            return Ok(());
        }
        tree.remove_discarded_copies()?;
        let is_follower = !tree.finality.uses_work_rule();
        for history in self.histories.values_mut() {
            // A signer only compares the other tips with its own chain.
            let is_usable = |node: &HeaderNode| is_follower || node.log == LogId::MAIN;
            history.locate_tip(|id| Ok(tree.locate_named(id)?.filter(is_usable)))?;
            history
                .locate_side_tip(|id| if is_follower { Ok(None) } else { tree.locate_named(id) })?;
        }
        self.quorum.locate_votes(tree)?;
        // Below the last checkpoint, the checkpoint decides.
        let min_height = tree.anchor.last_checkpoint_height();
        let signed = self.quorum.find_signed_node(tree, self.quorum_size, durable)?;
        let signed = signed.filter(|node| node.id.height >= min_height);
        let select = |node| self.quorum.select_side_signatures(tree, node, self.quorum_size);
        self.side_signatures = signed.map(select).unwrap_or_default();
        let signed_height = signed.map_or(min_height, |node| tree.find_fork(node).id.height);
        self.lacks_signed_block =
            self.quorum.count_signers_off_main(signed_height) >= self.quorum_size;
        let mut missing = self.quorum.list_missing_blocks(tree, self.quorum_size, signed_height);
        let mut nodes = NamedNodes { signed, ..NamedNodes::default() };
        if is_follower && self.quorum.get_conflict().is_none() {
            let released = tree.locate(tree.get_genesis(), durable.released)?;
            let base = released.into_iter().chain(signed).max_by_key(|node| node.id.height);
            let (quorum_tip, target) = self.select_tips(tree, base.unwrap_or(tree.get_genesis()));
            missing.extend(self.list_missing_tips(tree, target));
            let is_anchored = |node: &HeaderNode| node.id.height >= min_height;
            self.supported_height = self.find_supported_height(tree, quorum_tip)?;
            nodes.quorum_tip = quorum_tip.filter(is_anchored);
            nodes.target = Some(target).filter(is_anchored);
        }
        nodes.others = self.quorum.iter_nodes().map(|(_, node)| node).collect();
        // A signer does not choose these blocks, but a follower behind it needs them.
        let mut requested = BTreeMap::new();
        for (key, history) in &self.histories {
            nodes.others.extend(history.get_node().into_iter().chain(history.get_side_node()));
            if self.quorum.get_conflict().is_none() {
                let signed = self.quorum.find_unlocated_block(*key, signed_height);
                requested
                    .insert(*key, signed.into_iter().chain(history.get_missing_tip()).collect());
            }
        }
        let max_height = self.find_quorum_height().saturating_add(KEY_HEADER_QUOTA);
        missing.retain(|block: &BlockId| block.height <= max_height);
        tree.set_named_nodes(nodes, missing, requested);
        self.apply_support(durable.released.height, tree);
        (self.evaluated_version, self.evaluated_release) = (Some(tree.version), durable.released);
        Ok(())
    }

    /// Returns the height that a quorum of keys names in any statement, located or not.
    fn find_quorum_height(&self) -> u64 {
        let heights = self.histories.iter().map(|(key, history)| {
            let tip_heights = history.iter_states().map(|state| state.tip.height);
            self.quorum.iter_key_heights(*key).chain(tip_heights).max().unwrap_or(0)
        });
        find_nth_highest(heights, self.quorum_size).unwrap_or(0)
    }
}

//! The coordinator: one state machine that ties peers, headers, the window and commits together.

mod announce;
mod bodies;
mod bootstrap;
mod bottleneck;
mod commit;
mod confirmations;
mod connections;
mod headers;
mod mirrors;
mod report;
mod signers;
mod start;
mod validation;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use start::StartError;

use crate::announce::Announcer;
use crate::bodies::Bodies;
use crate::clock::Clock;
use crate::commit::Committer;
use crate::commit_limit::CommitLimit;
use crate::headers::HeaderSync;
use crate::meter::Seconds;
use crate::peers::{Connector, PeerTable, SubflowController, TipTimer};
use crate::progress::Progress;
use crate::signatures::{Signatures, Statement};
use crate::tree::{Result, Tree};
use crate::wire::{Message, SubflowMessage};
use crate::{
    Action, BlockId, Chain, Config, Counters, Event, Memory, MemoryClass, Now, PeerId, Storage,
    StorageError,
};

/// A disk that keeps pace with a fast link has up to this many bytes to write.
const MAX_IDLE_DISK_QUEUE_BYTES: usize = 64 << 20;

/// Events that arrive within this time share one scheduling pass.
const MIN_PASS_INTERVAL: Seconds = 0.005;
/// Time between passes without events, while requests are outstanding and while none is.
const BUSY_PASS_INTERVAL: Seconds = 0.02;
const IDLE_PASS_INTERVAL: Seconds = 0.1;

/// Takes a node from its recovered state to the tip.
///
/// The driver calls `handle_event`, `handle_inbound` and `handle_bodies_written` for each input,
/// then [`Coordinator::handle_tick`], then drains [`Coordinator::poll_action`]. It calls
/// `handle_tick` again at [`Coordinator::next_deadline`] at the latest. After any error it
/// discards the coordinator and reopens the store.
#[derive(Debug)]
pub struct Coordinator<S> {
    config: Config,
    chain: Arc<dyn Chain>,
    memory: Memory,
    clock: Clock,
    passed_at: Seconds,
    has_pending_work: bool,
    actions: VecDeque<Action>,
    counters: Counters,
    connector: Connector,
    peers: PeerTable,
    subflows: SubflowController,
    tip_timer: TipTimer,
    tree: Tree<S>,
    signatures: Signatures,
    /// See [`crate::SignerRecord::signed_branches`].
    signed_branches: Vec<crate::SignedBranch>,
    /// See [`crate::Status::offered_tip`].
    offered_tip: BlockId,
    /// The highest block of any chain that this process has offered on the chain's own protocol.
    max_offered_height: u64,
    headers: HeaderSync,
    limit: CommitLimit,
    validation: Option<validation::Validation>,
    tie: validation::Tie,
    bodies: Bodies,
    commit: Committer,
    /// Present once an executor has reported that it is empty.
    bootstrap: Option<crate::bootstrap::Bootstrap>,
    announcer: Announcer,
    progress: Progress,
    mirror_end: mirrors::MirrorEnd,
}

impl<S: Storage> Coordinator<S> {
    /// Applies one input.
    pub fn handle_event(&mut self, now: Now, event: Event) -> io::Result<()> {
        self.clock.advance(now);
        // A report in mid-payload changes estimates only, which the next timed pass picks up.
        self.has_pending_work |=
            !matches!(event, Event::Progress { received, length, .. } if received < length);
        let result = self.dispatch_event(event);
        self.finish_step(result)
    }

    fn dispatch_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Connected { peer, claim, round_trip, info } => {
                self.handle_connected(peer, claim, round_trip.as_secs_f64(), info);
            }
            Event::Disconnected { peer, cause } => return self.handle_disconnected(peer, &cause),
            Event::Resolved { name, result } => {
                self.connector.handle_lookup(self.clock.now(), &name, result)
            }
            Event::Message { peer, message } => return self.handle_message(peer, message),
            Event::Progress { peer, request, received, length } => {
                self.handle_progress(peer, request, received, length);
            }
            Event::RequestBlocked { peer } => self.handle_blocked_request(peer),
            Event::MirrorSearched { peer, duration } => self.handle_mirror_search(peer, duration),
            Event::Unresponsive { peer } => self.handle_unresponsive(peer),
            Event::Waste { peer, kind, bytes } => {
                self.connector.handle_waste(self.clock.now(), peer, (kind, bytes), &mut self.peers);
            }
            Event::HeadersVerified { peer, request, result } => {
                return self.run_header_step(|headers, context| {
                    headers.handle_headers(context, peer, request, result)
                });
            }
            Event::HeaderPartVerified { peer, request, batch } => {
                return self.run_header_step(|headers, context| {
                    headers.handle_header_part(context, peer, request, &batch)
                });
            }
            Event::BodiesVerified { peer, request, run, result } => {
                return self.handle_bodies_verified(peer, request, run, result);
            }
            Event::PiecesVerified { peer, request, run } => {
                self.handle_pieces_verified(peer, request, run)
            }
            Event::BodiesChecked { heights } => self.commit.handle_checked(heights),
            Event::BodyLost { height } => self.handle_body_lost(height),
            Event::BodyUnsupported { block, .. } if !self.tree.is_on_main(block)? => {}
            Event::BodyUnsupported { block, feature } => {
                self.progress.handle_unsupported(block, feature)
            }
            Event::HeaderLost { height } => {
                self.run_header_step(|headers, context| headers.start_repair(context, height))?
            }
            Event::Committed => self.handle_committed(),
            Event::ExecutorReady { position } => self.handle_executor_ready(position),
            Event::ExecutorEmpty { local_snapshot } => self.handle_empty_executor(local_snapshot),
            Event::Executed { height, durable_height } => {
                self.commit.handle_executed(self.clock.now(), height, durable_height);
            }
            Event::UnconfirmedProgress(progress) => self.handle_unconfirmed(progress),
            Event::ExecutionRejected { block, reason } => {
                self.commit.handle_rejection(block, reason)
            }
            Event::ExecutorFailed { reason } => self.handle_executor_failure(reason),
            Event::Validated { block, work, awaited_height } => {
                return self.handle_validated(block, work, awaited_height);
            }
            Event::RetainFrom { height } => self.commit.set_consumer_height(height),
            Event::StagingQuota { bytes } => self.bodies.set_staging_quota(bytes),
            Event::Reload(reload) => {
                return self.reload(&reload).map(drop).map_err(StorageError::Io);
            }
            Event::SetSites(sites) => self.set_sites(sites),
            Event::Ban { address, reason } => self.ban_address(address, reason),
            Event::ClearInvalidBlocks => self.clear_invalid_blocks(),
            Event::RemoveChainRecord(tip) => return self.remove_chain_record(tip),
        }
        Ok(())
    }

    fn handle_message(&mut self, id: PeerId, message: Message) -> Result<()> {
        self.bodies.handle_message(self.clock.now(), id, &message);
        match message {
            Message::Claim(claim) => self.handle_claim(id, claim),
            Message::InvalidBlocks(blocks) => self.headers.handle_invalid_blocks(id, blocks),
            Message::CommitLimit(limit) => {
                self.headers.handle_commit_limit(self.clock.now(), id, limit)
            }
            Message::HeaderSegments(segments) => self
                .run_header_step(|headers, context| headers.handle_segments(context, id, segments)),
            Message::Have(ranges) => self.handle_have(id, ranges),
            Message::HavePieces(bodies) => self.handle_have_pieces(id, bodies),
            Message::Signatures(signatures) => {
                self.handle_statements(id, signatures.into_iter().map(Statement::Commit))
            }
            Message::Heartbeats(heartbeats) => {
                self.handle_statements(id, heartbeats.into_iter().map(Statement::Heartbeat))
            }
            Message::SnapshotSignatures(signatures) => {
                self.handle_statements(id, signatures.into_iter().map(Statement::Snapshot))
            }
            Message::LeaseRequest { nonce, signers } => {
                self.signatures.handle_lease_request(id, nonce, &signers)
            }
            Message::LeaseAnswer(answer) => {
                let (clock, peers) = (&self.clock, &mut self.peers);
                return self.signatures.handle_lease_answer(
                    clock,
                    (id, &answer),
                    &self.tree,
                    peers,
                );
            }
            Message::PauseStatements { signer, milliseconds } => {
                let resume_at = self.clock.now() + f64::from(milliseconds) / 1000.0;
                self.signatures.handle_pause(id, signer, resume_at)
            }
            Message::Skeleton { id: request, base_height, hashes } => {
                return self.run_header_step(|headers, context| {
                    headers.handle_skeleton(context, id, request, base_height, &hashes)
                });
            }
            Message::Subflow(SubflowMessage::MapPayloads(is_mapped)) => {
                if let Some(peer) = self.peers.get_mut(&id) {
                    peer.link_mut().set_mapped(is_mapped);
                }
            }
            Message::NotFound(request) => return self.handle_unanswered(id, request, false),
            Message::Busy(request) => return self.handle_unanswered(id, request, true),
            Message::Addresses(addresses) => self.connector.handle_addresses(id, &addresses),
            Message::Members(list) => {
                let (now, peers) = (self.clock.now(), &mut self.peers);
                self.connector.handle_members(now, &self.config, (id, list), peers)
            }
            Message::GetAddresses
            | Message::GetHeaders { .. }
            | Message::GetSkeleton { .. }
            | Message::GetBodies { .. }
            | Message::GetPieces { .. }
            | Message::Importers(_)
            | Message::Transaction(_)
            | Message::BodyLengths { .. }
            | Message::AcceptCompression(_)
            | Message::Subflow(_)
            | Message::Compressed { .. }
            | Message::Cancel(_) => {}
        }
        Ok(())
    }

    /// Runs timers and scheduling.
    pub fn handle_tick(&mut self, now: Now) -> io::Result<()> {
        self.clock.advance(now);
        if now.monotonic < self.next_deadline() {
            return Ok(());
        }
        self.excuse_delay();
        (self.passed_at, self.has_pending_work) = (self.clock.now(), false);
        // A corrupt record aborts only the step that read it; the others go on during the repair.
        let steps: [fn(&mut Self) -> Result<()>; _] = [
            Self::maintain_connections,
            |this| this.run_header_step(HeaderSync::advance_pins),
            Self::update_signatures,
            |this| this.run_header_step(HeaderSync::select_chain),
            |this| this.run_header_step(HeaderSync::request_repair),
            Self::relay_headers,
            |this| this.run_header_step(HeaderSync::request_headers),
            |this| this.run_header_step(HeaderSync::update_named_blocks),
            Self::update_commit_limit,
            Self::update_validation,
            Self::update_bootstrap,
            Self::synchronize_executor,
            Self::fill_window,
            Self::request_bodies,
            Self::update_subflows,
            Self::request_commit,
            Self::announce,
        ];
        for step in steps {
            let result = step(self);
            self.finish_step(result)?;
        }
        self.update_progress();
        Ok(())
    }

    /// Whether the node is downloading bodies in bulk, with no limit that a delay of its inputs by
    /// a few tens of milliseconds, or of its commits by a few hundred, would make it reach.
    pub fn tolerates_delay(&self) -> bool {
        let (now, limit_height) = (self.clock.now(), self.limit.unheld_height());
        !self.limit.is_incomplete()
            && self.bodies.tolerates_delay(now, &self.peers, &self.memory, limit_height)
    }

    /// Returns the bytes of the budget that the executor's cache must leave free for requests, or
    /// `None` if it should evict nothing. While writes queue, reading an evicted body back would
    /// take as much of the disk's time as a further request could use.
    pub fn get_cache_headroom(&self) -> Option<usize> {
        let limit = self.memory.budget().limit();
        let unwritten_bytes = self.bodies.window().estimate_verified_bytes() as usize;
        let body_bytes = self.memory.get_headroom(MemoryClass::Auxiliary);
        (unwritten_bytes < (limit / 32).min(MAX_IDLE_DISK_QUEUE_BYTES))
            .then_some(2 * body_bytes + (limit / 16).max(2 << 20))
    }

    /// Sets the least time between two commits, which is never below 20 ms.
    pub fn set_commit_interval(&mut self, interval: Duration) {
        self.commit.set_interval(interval.as_secs_f64());
    }

    /// Returns the next output.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front().or_else(|| self.peers.poll_action())
    }

    /// The monotonic time at which [`Coordinator::handle_tick`] has work to do.
    pub fn next_deadline(&self) -> Duration {
        let interval = if self.has_pending_work {
            MIN_PASS_INTERVAL
        } else if self.peers.has_requests() || self.commit.is_behind() {
            BUSY_PASS_INTERVAL
        } else {
            IDLE_PASS_INTERVAL
        };
        self.clock.convert_to_monotonic(self.passed_at + interval)
    }

    /// The anchor in force: the last one that a reload offered and that was usable.
    pub fn anchor(&self) -> &crate::Anchor {
        &self.tree.anchor
    }

    /// The storage that was passed to [`Coordinator::new`].
    pub fn storage(&self) -> &S {
        &self.tree.storage
    }

    /// The storage that was passed to [`Coordinator::new`]. Only the coordinator changes its logs.
    pub fn storage_mut(&mut self) -> &mut S {
        &mut self.tree.storage
    }

    /// Checks internal consistency, above all that each missing height is queued or in flight.
    pub fn check_invariants(&self) -> std::result::Result<(), String> {
        self.tree.check_invariants()?;
        self.bodies.check_invariants(self.tree.get_download_tip().id.height)?;
        self.commit.check_invariants(self.tree.get_main_tip().id.height)
    }

    /// Breaks an invariant, to test a caller of [`Coordinator::check_invariants`].
    #[cfg(feature = "test-utils")]
    pub fn corrupt_irreversible_height(&mut self, height: u64) {
        self.commit.corrupt_irreversible_height(height);
    }

    /// Applies the disconnects and the storage error that an event or a step left.
    fn finish_step(&mut self, result: Result<()>) -> io::Result<()> {
        self.remove_closed_peers();
        let result = match result {
            Err(StorageError::Corrupt { log, index }) => self
                .run_header_step(|headers, context| headers.handle_corruption(context, log, index)),
            other => other,
        };
        match result {
            Err(StorageError::Io(error)) => Err(error),
            _ => Ok(()),
        }
    }
}

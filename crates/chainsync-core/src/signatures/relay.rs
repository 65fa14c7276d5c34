//! Passes the signers' current statements on to the native peers that may use them.
//!
//! A non-member that this node has dialed gets one batch, and more once it shows that it lists the keys.
//! It does so with its own first batch, or with the lease requests of a node that has no statement.
//!
//! One copy from each peer can fill a slow link. So a node that gets many pauses, for each signer,
//! all peers but the first. Pauses expire, because the first peer may start to withhold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{SnapshotSignature, Statement};
use crate::meter::Seconds;
use crate::peers::{Peer, PeerTable};
use crate::wire::{
    Features, MAX_HEARTBEAT_COUNT, MAX_SIGNATURE_COUNT, MAX_SNAPSHOT_SIGNATURE_COUNT, Message,
};
use crate::{PeerId, PublicKey, TokenBucket};

/// All commit signatures are sent again this often, so a receiver may drop any of them. So is
/// one snapshot signature, in turn.
const REPEAT_INTERVAL: Seconds = 5.0;
/// Bytes per second to a member at the tip and to any other peer, within the control traffic that
/// each accepts. A statement that is replaced before its turn is never sent.
const MEMBER_RATE: f64 = 16_000.0;
const DEFAULT_RATE: f64 = 1000.0;
/// The rate to a non-member at the tip that has dialed this node, or has shown that it lists the keys.
/// It passes the statements of 16 signers over two hops in the 5 s by which a synced follower may lag.
const FOLLOWER_RATE: f64 = 2500.0;
/// A peer that pauses most keys has many senders, which would fill a slow link at that rate. It gets
/// the default until this long after the pause.
const FOLLOWER_RATE_DELAY: Seconds = 60.0;
/// After a pause, this much of that rate is sent without delay.
const BURST_DURATION: Seconds = 2.0;
/// Bytes per second from all peers, and their burst, beyond which a duplicate pauses its sender.
const INPUT_RATE: f64 = 8000.0;
const INPUT_BURST: f64 = 32_000.0;
/// Pauses differ, so that peers resume in turn. The longest ends before a relay counts as silent.
const MIN_PAUSE_MILLISECONDS: u16 = 8000;
const PAUSE_SPREAD_MILLISECONDS: u64 = 4000;
/// On a full link, statements that were sent before a pause often arrive first. So a paused peer
/// replaces only a primary that has missed a heartbeat.
const PRIMARY_TIMEOUT: Seconds = 4.0;
/// So that a silent primary delays no block, this many further senders are never paused, divided
/// between the signers. They fit [`INPUT_RATE`].
const MAX_BACKUP_COUNT: usize = 6;

#[derive(Debug)]
struct Entry {
    statement: Statement,
    /// [`Relay::version`] when it was added.
    version: u64,
    /// The peer that it came from.
    origin: Option<PeerId>,
}

#[derive(Debug, Default)]
struct Recipient {
    sent_version: u64,
    send_at: Seconds,
    repeat_at: Seconds,
    repeat_count: usize,
    /// [`FOLLOWER_RATE`] does not apply before this time.
    follower_rate_at: Seconds,
    /// Whether it has shown that it lists a key of this node's anchor.
    lists_signers: bool,
    /// Whether it has been sent a statement.
    has_statements: bool,
    /// When each pause ends that the peer has requested, and each that this node has.
    output_pauses: BTreeMap<PublicKey, Seconds>,
    input_pauses: BTreeMap<PublicKey, Seconds>,
}

#[derive(Debug)]
pub(super) struct Relay {
    entries: Vec<Entry>,
    version: u64,
    recipients: BTreeMap<PeerId, Recipient>,
    input_budget: TokenBucket,
    /// The senders and signers that have exceeded that budget since the last pass.
    excess_inputs: BTreeSet<(PeerId, PublicKey)>,
    /// The sender of each signer's last new statement since the last pass.
    first_senders: BTreeMap<PublicKey, PeerId>,
    /// For each signer, the peer that is never paused, and when it last was the first.
    primaries: BTreeMap<PublicKey, (PeerId, Seconds)>,
}

impl Default for Relay {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            version: 0,
            recipients: BTreeMap::new(),
            input_budget: TokenBucket::new(INPUT_RATE, INPUT_BURST),
            excess_inputs: BTreeSet::new(),
            first_senders: BTreeMap::new(),
            primaries: BTreeMap::new(),
        }
    }
}

impl Relay {
    /// Whether `statement` is verified and current.
    pub(super) fn contains(&self, statement: &Statement) -> bool {
        self.entries.iter().any(|entry| entry.statement == *statement)
    }

    pub(super) fn insert(&mut self, statement: Statement, origin: Option<PeerId>) {
        self.version += 1;
        self.entries.push(Entry { statement, version: self.version, origin });
        let origin = origin.filter(|_| !matches!(statement, Statement::Snapshot(_)));
        self.first_senders.extend(origin.map(|id| (statement.get_signer(), id)));
    }

    /// Counts a statement of a listed signer from the peer `id`, whether it is new or not.
    pub(super) fn record_input(&mut self, now: Seconds, id: PeerId, statement: &Statement) {
        self.record_shared_signer(id);
        let length = statement.get_frame_length() as f64;
        if self.input_budget.refill(Duration::from_secs_f64(now)) >= length {
            self.input_budget.charge(length);
        } else {
            self.excess_inputs.insert((id, statement.get_signer()));
        }
    }

    pub(super) fn handle_pause(&mut self, id: PeerId, signer: PublicKey, resume_at: Seconds) {
        let signers = BTreeSet::from_iter(self.entries.iter().map(|it| it.statement.get_signer()));
        let recipient = self.recipients.entry(id).or_default();
        recipient.output_pauses.insert(signer, resume_at);
        if 2 * recipient.output_pauses.len() > signers.len() {
            recipient.follower_rate_at = resume_at + FOLLOWER_RATE_DELAY;
        }
    }

    pub(super) fn is_primary(&self, id: PeerId) -> bool {
        self.primaries.values().any(|(primary, _)| *primary == id)
    }

    pub(super) fn record_shared_signer(&mut self, id: PeerId) {
        self.recipients.entry(id).or_default().lists_signers = true;
    }

    /// Forgets closed connections, and resumes the signers whose primary they were.
    fn remove_recipients(&mut self, now: Seconds, peers: &mut PeerTable) {
        self.recipients.retain(|id, _| peers.contains_key(id));
        let closed = self.primaries.extract_if(.., |_, (id, _)| !self.recipients.contains_key(id));
        for (signer, _) in closed.collect::<Vec<_>>() {
            for (id, recipient) in &mut self.recipients {
                recipient.resume_input(now, (*id, signer), peers);
            }
        }
    }

    fn update_input_pauses(&mut self, now: Seconds, peers: &mut PeerTable) {
        for (signer, id) in std::mem::take(&mut self.first_senders) {
            let Some(recipient) = self.recipients.get_mut(&id) else { continue };
            let is_vacant =
                self.primaries.get(&signer).is_none_or(|(_, at)| now - at > PRIMARY_TIMEOUT);
            if is_vacant || !recipient.is_input_paused(now, signer) {
                self.primaries.insert(signer, (id, now));
                recipient.resume_input(now, (id, signer), peers);
            }
        }
        let inputs = std::mem::take(&mut self.excess_inputs);
        for signer in BTreeSet::from_iter(inputs.iter().map(|(_, signer)| *signer)) {
            let Some((primary, _)) = self.primaries.get(&signer) else { continue };
            let backups = list_backups(peers, (*primary, signer), self.primaries.len());
            let is_pausable = |id: &PeerId| id != primary && !backups.contains(id);
            for (id, recipient) in self.recipients.iter_mut().filter(|(id, _)| is_pausable(id)) {
                // A new peer would queue statements for as long as its first ones take to arrive.
                if inputs.contains(&(*id, signer)) || !recipient.input_pauses.contains_key(&signer)
                {
                    recipient.pause_input(now, (*id, signer), peers);
                }
            }
        }
    }

    pub(super) fn retain(&mut self, is_current: impl Fn(&Statement) -> bool) {
        self.entries.retain(|entry| is_current(&entry.statement));
    }

    /// Sends each peer that is due what it has not been sent.
    pub(super) fn send_statements(&mut self, now: Seconds, peers: &mut PeerTable) {
        self.remove_recipients(now, peers);
        let mut messages = Vec::new();
        for (&id, peer) in
            peers.iter().filter(|(_, peer)| peer.capabilities().answers_every_request)
        {
            let recipient = self.recipients.entry(id).or_default();
            let has_output = recipient.sent_version < self.version
                || now >= recipient.repeat_at
                || recipient.output_pauses.values().any(|resume_at| now >= *resume_at);
            if has_output && now >= recipient.send_at && recipient.needs_statements(peer) {
                let entries = self.entries.iter().filter(|entry| entry.origin != Some(id));
                let output = recipient.select_messages(now, peer, entries);
                recipient.has_statements |= !output.is_empty();
                messages.extend(output.into_iter().map(|message| (id, message)));
                recipient.sent_version = self.version;
            }
        }
        messages.into_iter().for_each(|(id, message)| peers.send(id, message));
        self.update_input_pauses(now, peers);
    }
}

/// Returns the members that stay unpaused beside `primary`, for one of `signer_count` signers.
fn list_backups(
    peers: &PeerTable,
    (primary, signer): (PeerId, PublicKey),
    signer_count: usize,
) -> Vec<PeerId> {
    let members = peers.iter().filter(|(id, it)| **id != primary && it.capabilities().is_member());
    let mut ids = Vec::from_iter(members.map(|(id, _)| *id));
    ids.sort_by_key(|id| id.0 as u8 ^ signer.0[0]);
    ids.truncate(MAX_BACKUP_COUNT / signer_count);
    ids
}

impl Recipient {
    fn needs_statements(&self, peer: &Peer) -> bool {
        let capabilities = peer.capabilities();
        self.lists_signers
            || !self.has_statements
            || peer.is_inbound()
            || capabilities.is_member()
            || !capabilities.features.contains(Features::LEASES)
    }

    /// Returns the bytes per second of statements that `peer` is sent.
    fn select_rate(&self, now: Seconds, peer: &Peer) -> f64 {
        let accepts_more = peer.is_inbound() || self.lists_signers;
        match peer.is_downloading() {
            false if peer.capabilities().is_member() => MEMBER_RATE,
            false if accepts_more && now >= self.follower_rate_at => FOLLOWER_RATE,
            _ => DEFAULT_RATE,
        }
    }

    fn is_input_paused(&self, now: Seconds, signer: PublicKey) -> bool {
        self.input_pauses.get(&signer).is_some_and(|resume_at| now < *resume_at)
    }

    fn pause_input(
        &mut self,
        now: Seconds,
        (id, signer): (PeerId, PublicKey),
        peers: &mut PeerTable,
    ) {
        if !self.is_input_paused(now, signer) {
            let offset = id.0.wrapping_mul(0x9e37_79b9) % PAUSE_SPREAD_MILLISECONDS;
            let milliseconds = MIN_PAUSE_MILLISECONDS + offset as u16;
            self.input_pauses.insert(signer, now + f64::from(milliseconds) / 1000.0);
            peers.send(id, Message::PauseStatements { signer, milliseconds });
        }
    }

    fn resume_input(
        &mut self,
        now: Seconds,
        (id, signer): (PeerId, PublicKey),
        peers: &mut PeerTable,
    ) {
        if self.input_pauses.remove(&signer).is_some_and(|resume_at| now < resume_at) {
            peers.send(id, Message::PauseStatements { signer, milliseconds: 0 });
        }
    }

    fn select_messages<'a>(
        &mut self,
        now: Seconds,
        peer: &Peer,
        entries: impl Iterator<Item = &'a Entry> + Clone,
    ) -> Vec<Message> {
        let is_repeat_due = now >= self.repeat_at;
        if is_repeat_due {
            (self.repeat_at, self.repeat_count) = (now + REPEAT_INTERVAL, self.repeat_count + 1);
        }
        let snapshots = self.select_snapshot_signatures(peer, entries.clone(), is_repeat_due);
        let has_feature = peer.capabilities().features.contains(Features::HEARTBEATS);
        let (mut signatures, mut heartbeats) = (Vec::new(), Vec::new());
        for entry in entries {
            let is_new = match self.output_pauses.get(&entry.statement.get_signer()) {
                Some(resume_at) if now < *resume_at => continue,
                Some(_) => true,
                None => entry.version > self.sent_version,
            };
            match entry.statement {
                Statement::Commit(signature) if is_new || is_repeat_due => {
                    signatures.push(signature)
                }
                Statement::Heartbeat(heartbeat) if is_new && has_feature => {
                    heartbeats.push(heartbeat)
                }
                _ => {}
            }
        }
        self.output_pauses.retain(|_, resume_at| now < *resume_at);
        let length = size_of_val(&signatures[..])
            + size_of_val(&heartbeats[..])
            + size_of_val(&snapshots[..]);
        let rate = self.select_rate(now, peer);
        self.send_at = self.send_at.max(now - BURST_DURATION) + length as f64 / rate;
        let signatures = signatures.chunks(MAX_SIGNATURE_COUNT).map(<[_]>::to_vec);
        let heartbeats = heartbeats.chunks(MAX_HEARTBEAT_COUNT).map(<[_]>::to_vec);
        let snapshots = snapshots.chunks(MAX_SNAPSHOT_SIGNATURE_COUNT).map(<[_]>::to_vec);
        // A node that starts must know of the snapshots before the others let it commit.
        (snapshots.map(Message::SnapshotSignatures))
            .chain(signatures.map(Message::Signatures))
            .chain(heartbeats.map(Message::Heartbeats))
            .collect()
    }

    /// These are too rare to need a pause.
    fn select_snapshot_signatures<'a>(
        &self,
        peer: &Peer,
        entries: impl Iterator<Item = &'a Entry>,
        is_repeat_due: bool,
    ) -> Vec<SnapshotSignature> {
        if !peer.capabilities().features.contains(Features::SNAPSHOT_SIGNATURES) {
            return Vec::new();
        }
        let entries = Vec::from_iter(entries.filter_map(|entry| match entry.statement {
            Statement::Snapshot(signature) => Some((signature, entry.version)),
            _ => None,
        }));
        let repeated_index = self.repeat_count.checked_rem(entries.len()).filter(|_| is_repeat_due);
        let select_due = |(index, (signature, version))| {
            (version > self.sent_version || Some(index) == repeated_index).then_some(signature)
        };
        entries.into_iter().enumerate().filter_map(select_due).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::Remote;
    use crate::signatures::{Heartbeat, SignerState};
    use crate::wire::{Capabilities, Claim};
    use crate::{Action, BlockId, BlockSignature, ConnectionInfo};

    const SIGNER_COUNT: u8 = 16;
    const MEMBER_COUNT: u64 = 32;
    const STEPS_PER_SECOND: u64 = 2;

    /// Node 0 is a follower. Each other node is its peer, and gets new signatures in every step.
    struct Fleet {
        nodes: Vec<(Relay, PeerTable)>,
        step: u64,
    }

    impl Fleet {
        fn new() -> Self {
            Self::with_features(Features::all(), false)
        }

        fn with_features(features: Features, is_follower_inbound: bool) -> Self {
            let mut nodes: Vec<(Relay, PeerTable)> =
                (0..=MEMBER_COUNT).map(|_| Default::default()).collect();
            let capabilities =
                Capabilities { answers_every_request: true, features, ..Capabilities::default() };
            let remote = Remote {
                address: ([192, 0, 2, 1], 1).into(),
                is_inbound: false,
                is_discovered: false,
            };
            for (index, node_id) in (1..=MEMBER_COUNT).flat_map(|id| [(0, id), (id, 0)]) {
                let info = ConnectionInfo { capabilities, node_id };
                nodes[index as usize].1.add_peer(
                    0.0,
                    PeerId(node_id),
                    Remote { is_inbound: is_follower_inbound && index > 0, ..remote },
                    (info, 0.01),
                    Claim { height: 1, ..Claim::default() },
                );
            }
            Self { nodes, step: 0 }
        }

        /// Returns the follower's input rate and the greatest age of its signatures, while the
        /// members below `first_member` are silent.
        fn run_for(&mut self, seconds: u64, first_member: u64) -> (u64, Seconds) {
            let (mut input_bytes, mut max_age) = (0, 0);
            for _ in 0..seconds * STEPS_PER_SECOND {
                self.step += 1;
                let now = self.step as f64 / STEPS_PER_SECOND as f64;
                for id in first_member..=MEMBER_COUNT {
                    input_bytes += self.relay_signatures(now, PeerId(id));
                }
                let (relay, peers) = &mut self.nodes[0];
                relay.send_statements(now, peers);
                for entry in &relay.entries {
                    let Statement::Commit(signature) = entry.statement else { unreachable!() };
                    max_age = max_age.max(self.step - signature.block.height);
                }
                while let Some(action) = self.nodes[0].1.poll_action() {
                    if let Action::Send {
                        peer,
                        message: Message::PauseStatements { signer, milliseconds },
                    } = action
                    {
                        let resume_at = now + f64::from(milliseconds) / 1000.0;
                        self.nodes[peer.0 as usize].0.handle_pause(PeerId(0), signer, resume_at);
                    }
                }
            }
            (input_bytes as u64 / seconds, max_age as f64 / STEPS_PER_SECOND as f64)
        }

        /// Returns the bytes that the member `id` sends.
        fn relay_signatures(&mut self, now: Seconds, id: PeerId) -> usize {
            let [(follower, _), (relay, peers)] =
                self.nodes.get_disjoint_mut([0, id.0 as usize]).unwrap();
            let (block, mut length) = (BlockId { height: self.step, ..BlockId::default() }, 0);
            for key in 0..SIGNER_COUNT {
                let signature =
                    BlockSignature { signer: PublicKey([key; 32]), block, signature: [0; 64] };
                replace_statement(relay, Statement::Commit(signature), None);
            }
            relay.send_statements(now, peers);
            while let Some(action) = peers.poll_action() {
                let Action::Send { message: Message::Signatures(signatures), .. } = action else {
                    continue;
                };
                for statement in signatures.into_iter().map(Statement::Commit) {
                    length += statement.get_frame_length();
                    follower.record_input(now, id, &statement);
                    replace_statement(follower, statement, Some(id));
                }
            }
            length
        }
    }

    fn replace_statement(relay: &mut Relay, statement: Statement, origin: Option<PeerId>) {
        if !relay.contains(&statement) {
            relay.retain(|other| other.get_signer() != statement.get_signer());
            relay.insert(statement, origin);
        }
    }

    #[test]
    fn copies_from_many_members_take_a_small_part_of_a_slow_link_and_add_no_delay() {
        let (input_rate, max_age) = Fleet::new().run_for(60, 1);
        assert!(input_rate < 20_000 && max_age == 0.0, "{input_rate} B/s, {max_age} s");
    }

    #[test]
    fn two_members_besides_the_first_stay_unpaused_for_each_of_three_signers() {
        let (mut relay, mut peers) = Fleet::new().nodes.swap_remove(0);
        for id in (1..=MEMBER_COUNT).map(PeerId).cycle().take(1000) {
            for signer in [1, 2, 3].map(|key| PublicKey([key; 32])) {
                let signature =
                    BlockSignature { signer, block: BlockId::default(), signature: [0; 64] };
                relay.record_input(0.0, id, &Statement::Commit(signature));
                replace_statement(&mut relay, Statement::Commit(signature), Some(id));
            }
        }
        relay.send_statements(0.0, &mut peers);
        let pause_count: usize = relay.recipients.values().map(|it| it.input_pauses.len()).sum();
        assert_eq!(pause_count as u64, 3 * (MEMBER_COUNT - 3));
    }

    /// A synced follower may lag its commit limit by the blocks of 5 s.
    #[test]
    fn non_member_gets_the_statements_of_sixteen_signers_within_five_seconds() {
        assert_delay_below_five_seconds(1, true);
    }

    #[test]
    fn outbound_non_member_gets_the_statements_of_sixteen_signers_within_five_seconds() {
        assert_delay_below_five_seconds(1, false);
    }

    #[test]
    fn statements_of_sixteen_signers_pass_two_non_members_within_five_seconds() {
        assert_delay_below_five_seconds(2, true);
    }

    #[test]
    #[should_panic(expected = "bug 632: a non-member gets no statement for 5 s")]
    fn statements_of_sixteen_signers_pass_three_non_members_within_five_seconds() {
        assert_delay_below_five_seconds(3, true);
    }

    /// A statement can wait for a whole interval between two batches on each of `hop_count` hops.
    fn assert_delay_below_five_seconds(hop_count: u32, is_inbound: bool) {
        let (mut relay, mut peers) =
            Fleet::with_features(Features::HEARTBEATS, is_inbound).nodes.remove(1);
        if !is_inbound {
            relay.record_shared_signer(PeerId(0));
        }
        let mut sent_at = 0.0;
        for height in 1..300 {
            let (now, block) = (height as f64 * 0.2, BlockId { height, ..BlockId::default() });
            for signer in (0..SIGNER_COUNT).map(|key| PublicKey([key; 32])) {
                let (time, signature) = (Default::default(), [0; 64]);
                let state = SignerState { committed: block, tip: block, is_synced: true };
                let commit = Statement::Commit(BlockSignature { signer, block, signature });
                replace_statement(&mut relay, commit, None);
                relay.insert(
                    Statement::Heartbeat(Heartbeat { signer, time, state, signature }),
                    None,
                );
            }
            relay.send_statements(now, &mut peers);
            while peers.poll_action().is_some() {
                sent_at = now;
            }
            assert!(sent_at > 0.0, "the first statements are sent without delay");
            let delay = f64::from(hop_count) * (now - sent_at);
            assert!(delay < 5.0, "bug 632: a non-member gets no statement for 5 s");
        }
    }

    /// Any peer has a credit of 1,200 B/s, and one that the receiver has dialed 2,000 B/s more.
    #[test]
    fn statements_to_a_non_member_that_requests_no_pause_stay_within_its_allowance() {
        for (is_inbound, allowance) in [(true, 3200), (false, 1200)] {
            let (input_rate, _) =
                Fleet::with_features(Features::HEARTBEATS, is_inbound).run_for(300, MEMBER_COUNT);
            assert!(input_rate < allowance, "{input_rate} B/s");
        }
    }

    /// Bug 7301.
    #[test]
    fn dialed_non_member_gets_one_batch_until_it_shows_that_it_lists_a_key() {
        let signature = BlockSignature {
            signer: PublicKey([1; 32]),
            block: BlockId::default(),
            signature: [0; 64],
        };
        let evidence: [&dyn Fn(&mut Relay); 2] =
            [&|relay| relay.record_shared_signer(PeerId(0)), &|relay| {
                relay.record_input(0.0, PeerId(0), &Statement::Commit(signature))
            }];
        for record_evidence in evidence {
            let mut fleet = Fleet::with_features(Features::all() - Features::MEMBERSHIP, false);
            assert!(fleet.run_for(1, MEMBER_COUNT).0 > 0);
            assert_eq!(fleet.run_for(30, MEMBER_COUNT).0, 0);
            record_evidence(&mut fleet.nodes[MEMBER_COUNT as usize].0);
            assert!(fleet.run_for(1, MEMBER_COUNT).0 > 0);
            assert!(fleet.run_for(30, MEMBER_COUNT).1 <= 1.0);
        }
    }

    #[test]
    fn non_member_gets_the_default_rate_for_a_minute_after_a_pause() {
        let mut fleet = Fleet::with_features(Features::HEARTBEATS, true);
        fleet.run_for(1, MEMBER_COUNT);
        for signer in (0..=SIGNER_COUNT / 2).map(|key| PublicKey([key; 32])) {
            fleet.nodes[MEMBER_COUNT as usize].0.handle_pause(PeerId(0), signer, 1.0);
        }
        let rates = [60, 60].map(|seconds| fleet.run_for(seconds, MEMBER_COUNT).0);
        assert!(rates[0] < 1250 && rates[1] > 1500, "{rates:?} B/s");
    }

    #[test]
    fn first_relay_is_replaced_at_once_after_a_close_and_within_a_pause_if_it_withholds() {
        let mut fleet = Fleet::new();
        fleet.run_for(3, 1);
        fleet.nodes[0].1.remove(&PeerId(1));
        assert!(fleet.run_for(3, 2).1 <= 0.5);
        assert!(fleet.run_for(13, MEMBER_COUNT).1 <= 12.0);
        assert_eq!(fleet.run_for(30, MEMBER_COUNT).1, 0.0);
    }
}

//! Passes the signers' current statements on to every native peer.

use std::collections::BTreeMap;

use super::Statement;
use crate::PeerId;
use crate::meter::Seconds;
use crate::peers::{Peer, PeerTable};
use crate::wire::{Features, MAX_HEARTBEAT_COUNT, MAX_SIGNATURE_COUNT, Message};

/// All commit signatures are sent again this often, so a receiver may drop any of them.
const REPEAT_INTERVAL: Seconds = 5.0;
/// Bytes per second to a member and to any other peer, within the control traffic that each
/// accepts. A statement that is replaced before its turn is never sent.
const MEMBER_RATE: f64 = 16_000.0;
const DEFAULT_RATE: f64 = 1000.0;
/// After a pause, this much of that rate is sent without delay.
const BURST_DURATION: Seconds = 2.0;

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
}

#[derive(Debug, Default)]
pub(super) struct Relay {
    entries: Vec<Entry>,
    version: u64,
    recipients: BTreeMap<PeerId, Recipient>,
}

impl Relay {
    /// Whether `statement` is verified and current.
    pub(super) fn contains(&self, statement: &Statement) -> bool {
        self.entries.iter().any(|entry| entry.statement == *statement)
    }

    pub(super) fn insert(&mut self, statement: Statement, origin: Option<PeerId>) {
        self.version += 1;
        self.entries.push(Entry { statement, version: self.version, origin });
    }

    pub(super) fn retain(&mut self, is_current: impl Fn(&Statement) -> bool) {
        self.entries.retain(|entry| is_current(&entry.statement));
    }

    /// Sends each peer that is due what it has not been sent.
    pub(super) fn send_statements(&mut self, now: Seconds, peers: &mut PeerTable) {
        self.recipients.retain(|id, _| peers.contains_key(id));
        let mut messages = Vec::new();
        for (&id, peer) in
            peers.iter().filter(|(_, peer)| peer.capabilities().answers_every_request)
        {
            let recipient = self.recipients.entry(id).or_default();
            let has_output = recipient.sent_version < self.version || now >= recipient.repeat_at;
            if has_output && now >= recipient.send_at {
                let entries = self.entries.iter().filter(|entry| entry.origin != Some(id));
                let output = recipient.select_messages(now, peer, entries);
                messages.extend(output.into_iter().map(|message| (id, message)));
                recipient.sent_version = self.version;
            }
        }
        messages.into_iter().for_each(|(id, message)| peers.send(id, message));
    }
}

impl Recipient {
    fn select_messages<'a>(
        &mut self,
        now: Seconds,
        peer: &Peer,
        entries: impl Iterator<Item = &'a Entry>,
    ) -> Vec<Message> {
        let is_repeat_due = now >= self.repeat_at;
        if is_repeat_due {
            self.repeat_at = now + REPEAT_INTERVAL;
        }
        let has_feature = peer.capabilities().features.contains(Features::HEARTBEATS);
        let (mut signatures, mut heartbeats) = (Vec::new(), Vec::new());
        for entry in entries {
            let is_new = entry.version > self.sent_version;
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
        let length = size_of_val(&signatures[..]) + size_of_val(&heartbeats[..]);
        let rate = if peer.capabilities().is_member() { MEMBER_RATE } else { DEFAULT_RATE };
        self.send_at = self.send_at.max(now - BURST_DURATION) + length as f64 / rate;
        let signatures = signatures.chunks(MAX_SIGNATURE_COUNT).map(<[_]>::to_vec);
        let heartbeats = heartbeats.chunks(MAX_HEARTBEAT_COUNT).map(<[_]>::to_vec);
        signatures.map(Message::Signatures).chain(heartbeats.map(Message::Heartbeats)).collect()
    }
}

//! The start of a connection, and its switch from the chain's own protocol to the native one.
//!
//! The switch stays on the same TCP connection and precedes [`Event::Connected`], so the coordinator
//! sees one peer at the address that it dialed. See `journal/protocol-switch.md`.

use std::sync::Arc;
use std::time::Duration;

use super::{Connection, ConnectionResult};
use crate::wire::{Claim, Hello, Protocol};
use crate::{ConnectionInfo, DisconnectCause, Event};

/// What a connection continues with if its peer offers the native protocol too.
#[derive(Debug)]
pub struct NativeOffer {
    /// The native protocol.
    pub protocol: Arc<dyn Protocol>,
    /// Replaces [`Hello::claim`].
    pub claim: Claim,
}

/// The state of a connection until it is ready.
#[derive(Debug)]
pub(super) struct Handshake {
    pub(super) hello: Hello,
    pub(super) offer: Option<NativeOffer>,
    /// When the current protocol started.
    pub(super) started_at: Duration,
    /// The longest time that the handshake of one protocol has taken.
    pub(super) round_trip: Duration,
}

impl<B, P: AsRef<[u8]>> Connection<B, P> {
    /// Handles [`crate::wire::Decoded::Ready`].
    pub(super) fn finish_handshake(
        &mut self,
        now: Duration,
        nonce: u64,
        claim: Claim,
    ) -> ConnectionResult {
        let Some(handshake) = self.handshake.take() else { return Ok(()) };
        let Handshake { hello, offer, started_at, round_trip } = *handshake;
        let round_trip = round_trip.max(now.saturating_sub(started_at));
        if let Some(offer) = offer.filter(|_| self.codec.switches_to_native()) {
            let hello = Hello { claim: offer.claim, ..hello };
            self.codec = offer.protocol.create_codec(hello, &mut self.output);
            self.capabilities = offer.protocol.capabilities();
            self.handshake =
                Some(Box::new(Handshake { hello, offer: None, started_at: now, round_trip }));
            return Ok(());
        }
        if nonce == hello.nonce {
            return Err(DisconnectCause::OwnAddress);
        }
        self.record_activity();
        self.capabilities = self.codec.restrict_capabilities(self.capabilities);
        if self.requires_member && !self.capabilities.is_member() {
            return Err(DisconnectCause::closed(
                "members_only is set, and the peer has no matching fleet key",
            ));
        }
        self.server.has_busy_reply = self.capabilities.answers_every_request;
        self.is_serving = hello.claim.first_body_height != u64::MAX;
        if self.capabilities.is_member() {
            self.context.uplink.scheduler.lock().add_member(self.peer);
        }
        let (peer, info) =
            (self.peer, ConnectionInfo { capabilities: self.capabilities, node_id: nonce });
        self.events.push_back((Event::Connected { peer, claim, round_trip, info }, None));
        Ok(())
    }
}

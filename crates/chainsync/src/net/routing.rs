//! Sends an accepted connection to the chain that its Hello names: the node's own, or a snapshot's.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::connection::{Command, ConnectionResult};
use chainsync_core::wire::{Claim, Features, Message, ProtocolKind};
use chainsync_core::{BlockHash, DisconnectCause, Event, WasteKind};
use chainsync_wire::{HelloPrefix, NativeProtocol};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::{NetworkContext, Service};
use crate::input::Input;
use crate::snapshot::{SnapshotChain, SnapshotRoute};
use crate::transactions::MESSAGE_BYTES;

/// A dialer sends its Hello with the end of the TCP handshake. This allows a retransmission.
const HELLO_TIMEOUT: Duration = Duration::from_secs(2);
const PARTIAL_HELLO_RETRY_DELAY: Duration = Duration::from_millis(10);
/// Longer than a Hello up to the end of [`SnapshotChain::NETWORK_NAME`].
const PEEK_LENGTH: usize = 256;

/// Returns the genesis hash of the snapshot that the dialer of `stream` asks for, if any.
pub async fn peek_snapshot_genesis(stream: &TcpStream) -> io::Result<Option<BlockHash>> {
    let mut bytes = [0; PEEK_LENGTH];
    let peek = async {
        loop {
            let length = stream.peek(&mut bytes).await?;
            match HelloPrefix::parse(&bytes[..length], SnapshotChain::NETWORK_NAME) {
                HelloPrefix::Matching { genesis_hash } => return Ok(Some(genesis_hash)),
                HelloPrefix::Incomplete if length > 0 => sleep(PARTIAL_HELLO_RETRY_DELAY).await,
                _ => return Ok(None),
            }
        }
    };
    timeout(HELLO_TIMEOUT, peek).await.unwrap_or(Ok(None))
}

/// Returns the service for `stream`, which the coordinator has admitted. Fails if the node lacks the
/// snapshot, or has passed `stream` to its nested node, which admits it again.
pub(super) async fn route_stream(
    context: &NetworkContext,
    stream: TcpStream,
    service: Service,
) -> ConnectionResult<(TcpStream, Service)> {
    if !context.snapshots.is_active() {
        return Ok((stream, service));
    }
    let Some(hash) = peek_snapshot_genesis(&stream).await.map_err(DisconnectCause::closed)? else {
        return Ok((stream, service));
    };
    let router = context.snapshots.clone();
    match context.server.run_job(move || router.find_route(hash)).await.flatten() {
        Some(SnapshotRoute::File(snapshot)) => {
            // Such a server takes no part in the fleet's distribution, and its blocks are final.
            let unused = Features::IMPORTERS | Features::HEADER_SEGMENTS | Features::COMMIT_LIMIT;
            let protocol = Arc::new(NativeProtocol::new(&snapshot.chain).without_features(unused));
            Ok((stream, Service { protocol, snapshot: Some(snapshot), ..service }))
        }
        Some(SnapshotRoute::Transfer(inputs)) => {
            let address = stream.peer_addr().map_err(DisconnectCause::closed)?;
            let protocol = ProtocolKind::Native;
            inputs.send(Input::Inbound { stream, address, protocol, permit: None });
            Err(DisconnectCause::closed("passed to the transfer of a snapshot"))
        }
        None => Err(DisconnectCause::closed("it asked for a snapshot that this node lacks")),
    }
}

/// The coordinator treats the client of a snapshot file as a peer without blocks, so that slots,
/// bans and waste apply. Returns `None` for what the client says about the snapshot's chain.
pub(super) fn translate_client_event(mut event: Event) -> Option<Event> {
    match &mut event {
        Event::Connected { claim, info, .. } => {
            *claim = Claim { first_body_height: u64::MAX, ..Claim::default() };
            info.capabilities.features &= Features::MEMBERSHIP;
        }
        Event::Message { message: Message::Members(_), .. } => {}
        // The connection leaves the charge for these to their consumer, and here they have none.
        Event::Message { peer, message: Message::Transaction(message) } => {
            let bytes = MESSAGE_BYTES + message.count_content_bytes();
            return Some(Event::Waste { peer: *peer, kind: WasteKind::Unrequested, bytes });
        }
        Event::Message { .. } => return None,
        _ => {}
    }
    Some(event)
}

/// Whether `command` has a meaning for the client of a snapshot file.
pub(super) fn is_client_command(command: &Command) -> bool {
    matches!(command, Command::PauseServing(_) | Command::Send(Message::Members(_)))
}

#[cfg(test)]
mod tests {
    use chainsync_core::PeerId;
    use chainsync_core::wire::TransactionMessage;

    use super::*;

    /// Bug 4102.
    #[test]
    fn transaction_from_the_client_of_a_snapshot_is_waste() {
        let part = TransactionMessage::Part { bytes: vec![0; 5000], is_last: false };
        let event = Event::Message { peer: PeerId(1), message: Message::Transaction(part) };
        let event = translate_client_event(event);
        assert!(matches!(event, Some(Event::Waste { bytes: 5000.., .. })), "{event:?}");
    }
}

//! Runs the coordinator on real sockets, threads and disks.
#![allow(dead_code, reason = "the coordinator and the store have not landed yet")]

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use chainsync_core::{Chain, Event, PeerStatus};
use parking_lot::Mutex;
use tokio::sync::{broadcast, watch};

use crate::{
    Executor, Node, NodeError, NodeHandle, NodeStatus, ReadError, StoredBody, StoredHeader,
};

#[derive(Debug)]
pub(crate) enum Request {
    Event(Event),
    Shutdown,
}

#[derive(Debug)]
pub(crate) struct Control {
    pub(crate) chain: Arc<dyn Chain>,
    pub(crate) listen_address: Option<SocketAddr>,
    pub(crate) status: watch::Receiver<NodeStatus>,
    pub(crate) peers: Mutex<Vec<PeerStatus>>,
    pub(crate) reorgs: broadcast::Sender<u64>,
    pub(crate) outcome: OnceLock<Result<(), NodeError>>,
    requests: crossbeam_channel::Sender<Request>,
}

impl Control {
    pub(crate) fn send(&self, request: Request) {
        self.requests.send(request).ok();
    }

    pub(crate) fn read_header(&self, _height: u64) -> Result<StoredHeader, ReadError> {
        Err(ReadError::Unavailable { reason: "it is not open".into() })
    }

    pub(crate) fn read_body(&self, _height: u64) -> Result<StoredBody, ReadError> {
        Err(ReadError::Unavailable { reason: "it is not open".into() })
    }
}

pub(crate) fn start(node: Node, _executor: Box<dyn Executor>) -> Result<NodeHandle, NodeError> {
    let reason = format!("this build has no driver for {:?}", node.protocol.capabilities());
    Err(NodeError::Store { path: node.data_directory, reason })
}

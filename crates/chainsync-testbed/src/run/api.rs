//! A client for one node's HTTP API.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use chainsync_core::PeerState;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::check::{BodyObservation, HeaderObservation, NodeStatus};

/// A paused node answers only when it resumes, so requests are abandoned and repeated.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The part of a `/peers` entry that the testbed reads.
#[derive(Debug, Deserialize)]
pub(super) struct PeerEntry {
    pub(super) address: String,
    pub(super) state: PeerState,
    pub(super) last_error: Option<String>,
}

#[derive(Deserialize)]
struct HeaderEntry {
    hash: String,
}

#[derive(Deserialize)]
struct TipEvent {
    downloaded_height: u64,
}

/// Keeps its connection open between requests.
#[derive(Debug)]
pub(super) struct ApiClient {
    agent: ureq::Agent,
    address: SocketAddr,
}

impl ApiClient {
    pub(super) fn new(address: SocketAddr) -> Self {
        let config =
            ureq::Agent::config_builder().proxy(None).timeout_global(Some(REQUEST_TIMEOUT));
        Self { agent: config.build().into(), address }
    }

    fn fetch_body(&self, path: &str) -> Result<ureq::Body> {
        Ok(self.agent.get(format!("http://{}{path}", self.address)).call()?.into_body())
    }

    fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(self.fetch_body(path)?.read_json()?)
    }

    pub(super) fn fetch_status(&self) -> Result<NodeStatus> {
        self.fetch_json("/status")
    }

    pub(super) fn fetch_peers(&self) -> Result<Vec<PeerEntry>> {
        self.fetch_json("/peers")
    }

    /// Iterates over the `downloaded_height` of the node's tip events, until the request times out.
    pub(super) fn subscribe_heights(&self) -> Result<impl Iterator<Item = u64>> {
        let lines = BufReader::new(self.fetch_body("/unconfirmed/events")?.into_reader()).lines();
        let parse = |line: String| serde_json::from_str(line.strip_prefix("data:")?).ok();
        Ok(lines.map_while(Result::ok).filter_map(parse).map(|it: TipEvent| it.downloaded_height))
    }

    pub(super) fn observe_header(&self, height: u64) -> HeaderObservation {
        let entry = self.fetch_json::<HeaderEntry>(&format!("/headers/{height}"));
        let hash = entry.map(|entry| entry.hash).map_err(|error| error.to_string());
        HeaderObservation { source: "/headers", height, hash }
    }

    pub(super) fn observe_body(&self, height: u64) -> BodyObservation {
        let fingerprint = self.fetch_body(&format!("/blocks/{height}")).and_then(|body| {
            Ok(blake3::Hasher::new().update_reader(body.into_reader())?.finalize())
        });
        let fingerprint = fingerprint.map_err(|error| error.to_string());
        BodyObservation { source: "/blocks", height, fingerprint }
    }
}

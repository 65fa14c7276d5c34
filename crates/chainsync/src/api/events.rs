//! The stream of tip changes and reorg notices, as server-sent events.

use std::time::Duration;

use axum::extract::State;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, watch};

use super::{Api, ReorgDocument, UnconfirmedDocument};
use crate::{NodeHandle, NodeStatus};

/// Tip changes within this time are merged into one event.
const MIN_TIP_INTERVAL: Duration = Duration::from_millis(20);

struct Subscription {
    node: NodeHandle,
    reorgs: broadcast::Receiver<u64>,
    statuses: watch::Receiver<NodeStatus>,
    last_tip: Option<UnconfirmedDocument>,
    /// No reorg that the client has yet to see forks below this height.
    safe_height: u64,
}

pub(super) async fn stream_events(State(Api { node, .. }): State<Api>) -> impl IntoResponse {
    let safe_height = node.get_status().sync.committed.height;
    let (reorgs, mut statuses) = (node.subscribe_reorgs(), node.watch_status());
    statuses.mark_changed();
    let subscription = Subscription { node, reorgs, statuses, last_tip: None, safe_height };
    let events = futures_util::stream::unfold(subscription, async |mut subscription| {
        Some((subscription.wait_for_event().await?, subscription))
    });
    Sse::new(events).keep_alive(KeepAlive::default())
}

impl Subscription {
    /// Returns `None` once the node has ended.
    async fn wait_for_event(&mut self) -> Option<Result<Event, axum::Error>> {
        loop {
            tokio::select! {
                biased;
                notice = self.reorgs.recv() => {
                    let fork_height = match notice {
                        Ok(height) => height,
                        Err(RecvError::Lagged(_)) => self.safe_height,
                        Err(RecvError::Closed) => return None,
                    };
                    // The current snapshot may still show the old branch.
                    self.statuses.mark_unchanged();
                    return Some(self.create_reorg_event(fork_height));
                }
                change = self.statuses.changed() => change.ok()?,
            }
            tokio::time::sleep(MIN_TIP_INTERVAL).await;
            let chain = &**self.node.chain();
            let tip = UnconfirmedDocument::new(&self.statuses.borrow_and_update().sync, chain);
            // The notice of a reorg precedes the first tip of the new branch.
            if !self.reorgs.is_empty() || self.last_tip.as_ref() == Some(&tip) {
                continue;
            }
            // A follower's quorum tip is withdrawn without a change of its main log.
            if self.last_tip.as_ref().is_some_and(|last| tip.tip.height < last.tip.height) {
                self.statuses.mark_changed();
                return Some(self.create_reorg_event(tip.tip.height));
            }
            self.safe_height = tip.committed_height;
            return Some(Event::default().event("tip").json_data(self.last_tip.insert(tip)));
        }
    }

    fn create_reorg_event(&mut self, fork_height: u64) -> Result<Event, axum::Error> {
        self.last_tip = None;
        Event::default().event("reorg").json_data(ReorgDocument { fork_height })
    }
}

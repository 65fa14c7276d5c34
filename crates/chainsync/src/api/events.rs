//! The stream of tip changes and reorg notices, as server-sent events.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::{StreamExt, stream};
use tokio::sync::broadcast::error::TryRecvError;
use tokio::sync::{broadcast, watch};

use super::admission::{Connection, Slot};
use super::routes::ApiError;
use super::{Api, ReorgDocument, UnconfirmedDocument};
use crate::{NodeHandle, NodeStatus};

/// The stream sends little, so a subscriber whose receive window stays closed has stopped reading.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
/// Tip changes within this time are merged into one event.
const MIN_TIP_INTERVAL: Duration = Duration::from_millis(20);

struct Subscription {
    node: NodeHandle,
    reorgs: broadcast::Receiver<u64>,
    statuses: watch::Receiver<NodeStatus>,
    last_tip: Option<UnconfirmedDocument>,
    _slot: Slot,
}

pub(super) async fn stream_events(
    State(Api { node, slots, .. }): State<Api>,
    Extension(connection): Extension<Arc<Connection>>,
) -> Result<impl IntoResponse, ApiError> {
    let slot = slots.acquire_stream_slot(&connection)?;
    slot.start_subscription(WRITE_TIMEOUT);
    let (reorgs, mut statuses) = (node.subscribe_reorgs(), node.watch_status());
    statuses.mark_changed();
    let subscription = Subscription { node, reorgs, statuses, last_tip: None, _slot: slot };
    let batches = stream::unfold(subscription, async |mut subscription| {
        Some((stream::iter(subscription.wait_for_events().await?), subscription))
    });
    Ok(Sse::new(batches.flatten()).keep_alive(KeepAlive::default()))
}

impl Subscription {
    /// Returns the events that lead to the next snapshot, or `None` once the node has ended.
    async fn wait_for_events(&mut self) -> Option<Vec<Result<Event, axum::Error>>> {
        self.statuses.changed().await.ok()?;
        tokio::time::sleep(MIN_TIP_INTERVAL).await;
        // No notice is sent while the snapshot is borrowed.
        let status = self.statuses.borrow_and_update();
        let tip = UnconfirmedDocument::new(&status.sync, &**self.node.chain());
        let fork_height = take_fork_height(&mut self.reorgs, self.last_tip.as_ref(), &tip);
        drop(status);
        let mut events = Vec::from_iter(fork_height.map(|fork_height| {
            Event::default().event("reorg").json_data(ReorgDocument { fork_height })
        }));
        if fork_height.is_some() || self.last_tip.as_ref() != Some(&tip) {
            events.push(Event::default().event("tip").json_data(self.last_tip.insert(tip)));
        }
        Some(events)
    }
}

/// Empties `reorgs`. Returns the height above which a client that has `last_tip` must discard its
/// blocks before it gets `tip`.
fn take_fork_height(
    reorgs: &mut broadcast::Receiver<u64>,
    last_tip: Option<&UnconfirmedDocument>,
    tip: &UnconfirmedDocument,
) -> Option<u64> {
    let notices = std::iter::from_fn(|| match reorgs.try_recv() {
        Ok(height) => Some(height),
        Err(TryRecvError::Lagged(_)) => Some(last_tip.map_or(0, |last| last.committed_height)),
        Err(TryRecvError::Empty | TryRecvError::Closed) => None,
    });
    let notice_height = notices.min();
    // A follower's quorum tip is withdrawn without a change of its main log.
    let withdrawal_height = (tip.tip.height < last_tip?.tip.height).then_some(tip.tip.height);
    notice_height.into_iter().chain(withdrawal_height).min()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::BlockReference;

    fn create_tip(height: u64) -> UnconfirmedDocument {
        let tip = BlockReference { height, hash: String::new() };
        UnconfirmedDocument { committed_height: 90, commit_limit: 90, downloaded_height: 90, tip }
    }

    #[test]
    fn fork_height_covers_every_notice_and_a_withdrawal() {
        let (sender, mut reorgs) = broadcast::channel(2);
        for (last_height, notices, height, expected) in [
            (None, &[197][..], 200, None),
            (Some(200), &[], 201, None),
            (Some(200), &[195, 197], 201, Some(195)),
            (Some(200), &[], 100, Some(100)),
            (Some(200), &[197], 100, Some(100)),
            (Some(200), &[150, 198, 199], 201, Some(90)),
        ] {
            notices.iter().for_each(|height| drop(sender.send(*height)));
            let last_tip = last_height.map(create_tip);
            let actual = take_fork_height(&mut reorgs, last_tip.as_ref(), &create_tip(height));
            assert_eq!(actual, expected, "{last_height:?} {notices:?} {height}");
        }
    }
}

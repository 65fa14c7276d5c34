//! Applies a reload to the session, or keeps it for the next one during a storage fault.

use chainsync_core::{Anchor, Now};
use crossbeam_channel::Sender;

use super::Driver;
use super::session::{Interruption, Session};
use crate::reload::convert_refusal;
use crate::{NodeError, Reload};

type Reply = Option<Sender<Result<(), NodeError>>>;

impl Driver {
    pub(super) fn handle_reload(
        &mut self,
        session: &mut Session,
        now: Now,
        reload: Reload,
        reply: Reply,
    ) -> Result<(), Interruption> {
        match session.coordinator.handle_reload(now, &reload.values) {
            Ok(Ok(())) => self.accept_reload(session, reload),
            Ok(Err(error)) => {
                send_reply(reply, Err(convert_refusal(error)));
                return Ok(());
            }
            Err(error) => {
                self.defer_reload(reload, reply);
                return Err(error.into());
            }
        }
        send_reply(reply, Ok(()));
        session.finish_reload()
    }

    pub(super) fn apply_deferred_reload(
        &mut self,
        session: &mut Session,
    ) -> Result<(), Interruption> {
        let Some(reload) = self.deferred_reload.clone() else { return Ok(()) };
        let now = self.components.clocks.read();
        let result = session.coordinator.handle_reload(now, &reload.values)?;
        self.deferred_reload = None;
        self.accept_reload(session, if result.is_ok() { reload } else { Reload::default() });
        session.finish_reload()
    }

    /// Copies the config of `session`, which has applied `reload`, to where the rest of the node reads it.
    fn accept_reload(&mut self, session: &Session, reload: Reload) {
        self.node.config = (reload.values.apply_to(&self.node.config))
            .expect("the coordinator has the same config, and has accepted the reload");
        *self.control.anchor.lock() = session.coordinator.anchor().clone().into();
        #[cfg(feature = "mirrors")]
        if let Some(locations) = reload.locations {
            self.components.mirrors.set_locations(locations);
        }
    }

    /// Keeps `reload` for the next session, unless that session could refuse it.
    pub(super) fn defer_reload(&mut self, reload: Reload, reply: Reply) {
        let reload = self.deferred_reload.clone().unwrap_or_default().merge(reload);
        let result = (reload.values.apply_to(&self.node.config).map_err(convert_refusal))
            .and_then(|config| self.compare_checkpoints(&config.anchor).map(|()| config.anchor));
        match &result {
            Ok(anchor) => {
                *self.control.anchor.lock() = anchor.clone().into();
                self.deferred_reload = Some(reload);
            }
            Err(error) => tracing::error!("keeping the previous settings: {error}"),
        }
        send_reply(reply, result.map(drop));
    }

    /// Compares the new checkpoints of `anchor` with the failed store.
    fn compare_checkpoints(&self, anchor: &Anchor) -> Result<(), NodeError> {
        let status = self.status.borrow().sync.clone();
        // A commit record whose sync has failed may be durable all the same.
        let executed_height = self.components.executor.link.acknowledgement.lock().executed_height;
        let max_height = executed_height.max(status.executed_height).max(status.committed.height);
        let is_new = |(height, hash): &(&u64, _)| {
            self.node.config.anchor.checkpoints.get(height) != Some(*hash)
        };
        for (&height, hash) in anchor.checkpoints.range(..=max_height).filter(is_new) {
            let records = self.components.reader.read_headers(height, 1);
            if records.or(Err(NodeError::UnreadableHeader { height }))?.get(0).hash != *hash {
                return Err(NodeError::CheckpointConflict);
            }
        }
        Ok(())
    }
}

fn send_reply(reply: Reply, result: Result<(), NodeError>) {
    if let Some(reply) = reply {
        reply.send(result).ok();
    }
}

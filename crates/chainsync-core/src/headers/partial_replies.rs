//! Links the headers of a slow reply while it arrives, if blocks are held for its sender.
//!
//! Only verified work holds blocks beyond the deadline, and a full link or a late connection can
//! leave even the first reply incomplete by then. The complete reply is still verified as a whole,
//! and only that bans, charges or resolves anything.

use super::session::{Job, JobKind};
use super::{Context, HeaderSync};
use crate::connection::HeaderPart;
use crate::meter::Seconds;
use crate::tree::{HeaderNode, Result, Tree};
use crate::{BlockId, DisconnectCause, HeaderBatch, MemoryClass, PeerId, RequestId, Storage};

/// Time from a request to its first part, and between parts that are not full.
pub(super) const PART_INTERVAL: Seconds = 0.25;
/// A part is a copy, so this keeps its reservation small enough for an almost exhausted budget.
const MAX_PART_HEADER_COUNT: usize = 128;
/// The error that is allowed for in the estimated end of a reply.
const ARRIVAL_MARGIN: Seconds = 2.0;

/// The linked headers of a reply that is still arriving.
#[derive(Clone, Copy, Debug)]
pub(super) struct LinkedPrefix {
    /// The parent of the reply's first header.
    parent: BlockId,
    pub(super) last: BlockId,
    /// Headers that the tree lacked.
    pub(super) new_count: u64,
    /// The sender's pin before the first part.
    pub(super) previous_pin: BlockId,
}

/// Whether the reply to `job` has only repeated headers of `best` that its locator did not cover.
fn is_outdated<S: Storage>(tree: &Tree<S>, job: &Job, best: HeaderNode) -> bool {
    let is_on_best = |id: BlockId| {
        tree.read_ancestor(best, id.height).is_ok_and(|node| node.is_some_and(|it| it.id == id))
    };
    job.prefix.zip(job.locator.first()).is_some_and(|(prefix, top)| {
        prefix.last != best.id
            && is_on_best(prefix.last)
            && (prefix.parent == *top || !is_on_best(*top))
    })
}

impl HeaderSync {
    /// Asks the driver to verify the headers that have arrived since the last part of each reply.
    pub(super) fn request_header_parts<S: Storage>(&mut self, context: &mut Context<'_, S>) {
        for (&id, session) in self.sessions.iter_mut().filter(|(_, it)| it.is_holding()) {
            let (stride, pin) = (session.stride(), context.tree.get_pin(id).id);
            for (&request, job) in session.jobs_mut() {
                let linked_count = job.prefix.map_or(0, |it| it.last.height - it.parent.height);
                let offset = linked_count as usize * stride;
                let count = job.received_length.saturating_sub(offset) / stride;
                let is_linkable = match job.kind {
                    JobKind::Lookahead => job.prefix.is_some() || job.locator == [pin],
                    kind => kind.is_for_claim(),
                };
                if count == 0 || context.now < job.next_part_at || !is_linkable {
                    continue;
                }
                let count = count.min(MAX_PART_HEADER_COUNT);
                let capacity = HeaderBatch::compute_capacity(count, stride);
                let reservation = [MemoryClass::Headers, MemoryClass::Auxiliary]
                    .into_iter()
                    .find_map(|class| context.memory.try_reserve(class, capacity));
                if let Some(reservation) = reservation {
                    job.next_part_at = Seconds::INFINITY;
                    let part = HeaderPart { range: offset..offset + count * stride, reservation };
                    context.peers.verify_header_part(id, request, part);
                }
            }
        }
    }

    /// Links `batch`, the next part of the reply to `request`.
    pub(crate) fn handle_header_part<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        request: RequestId,
        batch: &HeaderBatch,
    ) -> Result<()> {
        let session = self.sessions.get_mut(&id).filter(|it| !it.is_resolved());
        let Some(session) = session.filter(|_| !batch.hashes().is_empty()) else { return Ok(()) };
        let Some(job) = session.jobs_mut().get_mut(&request) else { return Ok(()) };
        job.next_part_at = context.now + PART_INTERVAL;
        let tree = &mut *context.tree;
        let pin = tree.get_pin(id);
        let create_prefix =
            |parent| LinkedPrefix { parent, last: parent, new_count: 0, previous_pin: pin.id };
        let prefix = job.prefix.or_else(|| job.find_parent(tree, batch).map(create_prefix));
        let parent_hash = tree.chain().parse_header(batch.header(0)).parent;
        let Some(prefix) = prefix.filter(|it| it.last.hash == parent_hash) else { return Ok(()) };
        let Some(link) = tree.find_link(prefix.last, batch)? else {
            // The tree has dropped the earlier parts, which the reply's buffer still has.
            job.prefix = None;
            return Ok(());
        };
        let extension = tree.extend(link, batch, context.unix_seconds)?;
        let (last, new_count) = (extension.last, prefix.new_count + extension.new_count);
        let linked_count = (last.id.height - prefix.last.height) as usize;
        self.lookahead.mark_linked(prefix.last.height + 1, &batch.hashes()[..linked_count]);
        job.prefix = Some(LinkedPrefix { last: last.id, new_count, ..prefix });
        if extension.rejection.is_some() {
            job.next_part_at = Seconds::INFINITY;
        } else if linked_count == MAX_PART_HEADER_COUNT {
            job.next_part_at = context.now;
        }
        if extension.new_count > 0 {
            session.clear_failures();
        }
        if !tree.is_ancestor(last, tree.get_pin(id)) {
            session.advance_pin(context, last);
        }
        Ok(())
    }

    /// Replaces each connection on which known headers may delay a proof beyond `deadline`. Nothing
    /// else stops a reply, and the next locator skips them. The challenge outlives the connection.
    pub(super) fn replace_outdated_replies<S: Storage>(
        &self,
        context: &mut Context<'_, S>,
        best: HeaderNode,
        deadline: Seconds,
    ) {
        let holders = self.sessions.iter().filter(|(_, it)| it.is_holding());
        for (&id, session) in holders {
            let is_blocked = session.jobs().iter().any(|(request, job)| {
                let arrival = context.peers[&id].link().estimate_arrival(context.now, *request);
                context.now + arrival + ARRIVAL_MARGIN > deadline
                    && arrival > session.estimate_reconnect_time(context) + ARRIVAL_MARGIN
                    && is_outdated(context.tree, job, best)
            });
            if is_blocked {
                cov_mark::hit!(outdated_reply_is_replaced);
                context.peers.close(id, DisconnectCause::closed("closed to skip known headers"));
            }
        }
    }
}

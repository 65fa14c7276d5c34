//! Applies skeletons and header replies.

use super::lookahead::Segment;
use super::low_work_branches::has_low_work;
use super::session::{Job, JobKind, Session, Strategy};
use super::{Context, HeaderSync};
use crate::tree::{HeaderNode, Rejection, Result};
use crate::wire::MAX_HEADER_COUNT;
use crate::{
    BlockHash, BlockId, DisconnectCause, HeaderBatch, HeaderError, LogId, PeerId, RequestId,
    Storage, StorageError,
};

/// Lookahead segments linked in one pass, which takes about 10 ms.
const MAX_LINKED_SEGMENT_COUNT: usize = 32;

impl HeaderSync {
    pub(crate) fn handle_skeleton<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        request: RequestId,
        base_height: u64,
        hashes: &[BlockHash],
    ) -> Result<()> {
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        let is_skeleton =
            |job: &Job| matches!(job.kind, JobKind::Skeleton | JobKind::SkeletonRefill);
        let Some(job) = session.take_job(context, request, is_skeleton) else { return Ok(()) };
        if let Some(peer) = context.peers.get_mut(&id) {
            peer.link_mut().remove(request);
        }
        session.apply_skeleton(context, &job, base_height, hashes)
    }

    pub(crate) fn handle_headers<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        request: RequestId,
        result: std::result::Result<HeaderBatch, HeaderError>,
    ) -> Result<()> {
        let batch = match result {
            Ok(batch) => batch,
            Err(error) => {
                context.peers.close(id, DisconnectCause::Violation(error.to_string()));
                return Ok(());
            }
        };
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        let Some(job) = session.take_job(context, request, |_| true) else { return Ok(()) };
        let is_empty = batch.hashes().is_empty();
        match (job.kind, job.find_parent(context.tree, &batch)) {
            (JobKind::Repair, _) => return self.finish_repair(context, id, &batch),
            (JobKind::Named, _) => return self.handle_named_reply(context, id, &job, &batch),
            (JobKind::Segment, _) => self.handle_segment_reply(context, id, &job, batch),
            (JobKind::Linked | JobKind::Probe, Some(parent)) => {
                return self.handle_linked_reply(context, id, job, parent, batch);
            }
            (JobKind::Lookahead, Some(parent)) => {
                let segment = Segment { parent, batch, sender: id, received_at: context.now };
                return self.handle_lookahead_reply(context, &job, segment);
            }
            (JobKind::Linked | JobKind::Probe, None) if is_empty && !session.has_skeleton() => {
                session.resolve_claim(context, job.sent_at);
            }
            _ => {
                session.charge_headers(context, batch.hashes().len());
                session.fail_claim(context, "it did not send the requested headers");
            }
        }
        Ok(())
    }

    fn get_session(&mut self, id: PeerId) -> &mut Session {
        self.sessions.get_mut(&id).expect("a session lasts until the end of its reply's step")
    }

    fn handle_linked_reply<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        job: Job,
        parent: BlockId,
        batch: HeaderBatch,
    ) -> Result<()> {
        let pinned = job.prefix.map_or(context.tree.get_pin(id).id, |it| it.previous_pin);
        let prefix_count = job.prefix.map_or(0, |it| it.new_count);
        let previous_height = pinned.height;
        let previous_leader = context.tree.find_leader();
        let is_first = self.get_session(id).record_linked_reply();
        // Known headers are the node's own duplicates only where it has asked for them.
        let requested_count = match job.end {
            // The locator of its first request may have been on a fork that it does not know.
            _ if is_first => usize::MAX,
            _ if job.locator.first() != Some(&parent) => 0,
            Some(end) => end.height.saturating_sub(parent.height) as usize,
            None => usize::MAX,
        };
        let last = loop {
            match self.link_batch(context, id, parent, (&batch, requested_count), prefix_count) {
                Ok(Some(last)) => break last,
                Ok(None) => return Ok(()),
                Err(StorageError::Corrupt { log, index }) => {
                    self.handle_corruption(context, log, index)?;
                    // A corrupt spool without a repair is gone, and the reply can be linked now.
                    if log == LogId::MAIN || self.repair.is_some() {
                        cov_mark::hit!(corrupt_record_blocks_a_reply);
                        self.get_session(id).block_reply(job, parent, batch);
                        return Ok(());
                    }
                }
                Err(error) => return Err(error),
            }
        };
        let is_full = batch.hashes().len() == MAX_HEADER_COUNT as usize;
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        session
            .set_short_reply((batch.hashes().len() as u64) < job.count && job.end != Some(last.id));
        // A reply starts at the highest entry that its sender has, so this one has left the pin. The
        // next locator must be dense above the reply, or it would get the same known headers again.
        if is_full
            && job.locator.contains(&pinned)
            && parent.height < pinned.height
            && !session.has_skeleton()
            && !session.is_resolved()
        {
            context.tree.set_pin(id, last);
        }
        if let Strategy::Locator(locator) = session.strategy_mut() {
            locator.record_reply(context.now, &job, parent, last.id);
            if let Some(time) =
                locator.batch_time.filter(|_| is_full && parent == previous_leader.id)
            {
                let links = context.peers.values().map(|peer| peer.link());
                let sending = links.filter(|link| link.has_body_request());
                self.prefetch.record_batch(time, sending.map(|link| link.get_backlog()).sum());
            }
        }
        if job.end == Some(last.id) {
            return Ok(());
        }
        if !session.has_skeleton() && !is_full {
            session.resolve_claim(context, job.sent_at);
        } else if session.has_skeleton() && job.end.is_some_and(|end| last.id.height >= end.height)
        {
            session.fail_claim(context, "its headers contradict its skeleton");
        } else if last.id.height <= previous_height {
            if context.tree.is_extendable(context.tree.get_pin(id)) {
                session.fail_claim(context, "it repeated known headers");
            } else {
                // The pinned header was discarded, so the request had to start below it.
                session.cancel_plan(context);
                session.advance_pin(context, last);
            }
        }
        Ok(())
    }

    /// Links the replies that were waiting for a repair.
    pub(super) fn link_blocked_replies<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
    ) -> Result<()> {
        for id in self.sessions.keys().copied().collect::<Vec<_>>() {
            if self.repair.is_none()
                && let Some((job, parent, batch)) = self.get_session(id).take_blocked_reply()
            {
                self.handle_linked_reply(context, id, job, parent, batch)?;
            }
        }
        Ok(())
    }

    fn handle_lookahead_reply<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        job: &Job,
        segment: Segment,
    ) -> Result<()> {
        let (session, last) = (self.get_session(segment.sender), segment.get_last());
        let is_full = segment.batch.hashes().len() == MAX_HEADER_COUNT as usize;
        if !job.end.is_none_or(|end| end == last || (is_full && last.height < end.height)) {
            session.charge_headers(context, segment.batch.hashes().len());
            session.fail_claim(context, "its headers do not lead to the requested hash");
            return Ok(());
        }
        if let Strategy::Locator(locator) = session.strategy_mut() {
            locator.record_reply(context.now, job, segment.parent, last);
        }
        let is_linkable = context.tree.find_link(segment.parent, &segment.batch)?.is_some();
        self.lookahead.insert(segment, is_linkable);
        Ok(())
    }

    pub(super) fn link_lookahead<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
    ) -> Result<()> {
        for _ in 0..MAX_LINKED_SEGMENT_COUNT {
            let Some(segment) = self.lookahead.pop_linkable() else { break };
            self.link_batch(
                context,
                segment.sender,
                segment.parent,
                (&segment.batch, usize::MAX),
                0,
            )?;
        }
        Ok(())
    }

    /// Links a batch that follows `parent`, and moves the pin of its sender, which may have
    /// disconnected. Returns the last header, unless a part could not be linked. The sender is
    /// charged for headers that are rejected or of no use, and for known ones beyond `requested_count`.
    /// The `prefix_count` headers that the batch added while it arrived count as new.
    fn link_batch<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        sender: PeerId,
        parent: BlockId,
        (batch, requested_count): (&HeaderBatch, usize),
        prefix_count: u64,
    ) -> Result<Option<HeaderNode>> {
        let tree = &mut *context.tree;
        let Some(link) = tree.find_link(parent, batch)? else { return Ok(None) };
        let (leader, front) = (tree.find_leader(), tree.find_front());
        let mut extension = tree.extend(link, batch, context.unix_seconds)?;
        let last = extension.last;
        let linked_count = (last.id.height - parent.height) as usize;
        extension.new_count = (extension.new_count + prefix_count).min(linked_count as u64);
        self.lookahead.mark_linked(parent.height + 1, &batch.hashes()[..linked_count]);
        if let Some(rejection @ Rejection::Invalid { .. }) = &extension.rejection {
            context.peers.close(sender, DisconnectCause::Violation(rejection.to_string()));
        }
        let (Some(session), Some(peer)) =
            (self.sessions.get_mut(&sender), context.peers.get_mut(&sender))
        else {
            return Ok(None);
        };
        peer.link_mut().timeout_count = 0;
        if extension.new_count > 0 {
            session.announcements.new_block = Some(last.id);
        }
        // Any liar can repeat the leading chain before its invalid header.
        if extension.rejection.is_none() && !tree.is_ancestor(last, leader) {
            self.charges.confirm_credit(peer.address());
        }
        // A proof that is too slow for the hold may still win before its fork is committed.
        let is_gaining = session.get_challenge_end().is_some()
            && tree.find_fork(last).id.height >= context.irreversible_height
            && !has_low_work(tree, last, leader)
            && self.challengers.record_work(peer.address(), last.work.min(leader.work));
        // Endless headers of a hopeless fork must keep neither an outbound slot nor the link.
        let is_useful = extension.new_count > 0
            && (tree.find_present(last).work > leader.work
                || peer.is_challenging()
                || is_gaining
                || tree.find_best().is_none());
        let new_count = linked_count.min(extension.new_count as usize);
        let duplicate_count = (linked_count - new_count).min(requested_count);
        let wasted_count =
            batch.hashes().len() - duplicate_count - if is_useful { new_count } else { 0 };
        peer.link_mut()
            .charge_headers(wasted_count * session.stride(), duplicate_count * session.stride());
        if is_useful {
            peer.record_delivery(context.now);
        }
        if last.work > front.work {
            self.locators.record_growth(context.now, extension.new_count, session.has_skeleton());
        } else {
            self.locators.record_branch_growth(context.now, extension.new_count, last.log);
        }
        session.record_link(batch.hashes().len(), extension.new_count, is_useful);
        // The sender of a lookahead segment may have moved to another chain since.
        if session.is_resolved() {
            return Ok(None);
        }
        if !tree.is_ancestor(last, tree.get_pin(sender)) {
            session.advance_pin(context, last);
        }
        let Some(rejection) = extension.rejection else { return Ok(Some(last)) };
        session.reject_claim(context, rejection);
        Ok(None)
    }
}

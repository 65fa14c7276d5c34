//! The height of the best header that the status may show.
//!
//! A chain that only its work selects is the evidence against every lighter fork. So it is made
//! durable at once, and is shown only then.

use crate::BlockId;

#[derive(Debug, Default)]
pub(crate) struct ReportedHeader {
    /// The header that the next commit makes durable, that of the commit in flight, and that of the last one.
    next: BlockId,
    pending: BlockId,
    durable: BlockId,
    /// The height that was last shown without a commit.
    exempt_height: u64,
}

impl ReportedHeader {
    pub(crate) fn set_recovered_header(&mut self, header: BlockId) {
        (self.next, self.durable) = (header, header);
    }

    /// Records that the node would forget nothing that matters with the best header, at `height`.
    pub(crate) fn set_exempt_height(&mut self, height: u64) {
        (self.next, self.exempt_height) = (self.durable, height);
    }

    /// Records the best header that a commit would store now, and the height of the best verified one.
    pub(crate) fn set_header(&mut self, header: BlockId, best_height: u64) {
        self.next = header;
        if best_height <= self.exempt_height {
            self.exempt_height = 0;
        }
    }

    pub(crate) fn needs_commit(&self) -> bool {
        self.next != self.durable
    }

    pub(crate) fn handle_commit_requested(&mut self) {
        self.pending = self.next;
    }

    pub(crate) fn handle_committed(&mut self) {
        self.durable = self.pending;
    }

    pub(crate) fn get_max_height(&self) -> u64 {
        self.durable.height.max(self.exempt_height)
    }
}

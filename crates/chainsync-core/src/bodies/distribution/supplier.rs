//! Chooses which of several holders is asked for a run.

use std::collections::BTreeSet;

use rand::Rng;
use rand::rngs::SmallRng;

use super::horizon::is_trusted;
use super::neighbors::{Neighbors, Role};
use crate::PeerId;
use crate::bodies::hedge::is_worth_duplicating;
use crate::bodies::pass::{Offer, Pass};
use crate::bodies::window::{Slot, SlotKey};
use crate::meter::Seconds;
use crate::peers::link::TransferState;
use crate::tree::Result;
use crate::wire::MAX_PIPELINED_REQUESTS;

/// A run waits for a holder without credit if every other would be this much later.
const CREDIT_WAIT: Seconds = 2.0;
/// A holder is in time if twice its estimate is at most this much later than due.
const ARRIVAL_SLACK: Seconds = 0.5;
/// A longer slot is requested in pieces, so holders are compared for this length.
const MAX_REQUEST_LENGTH: f64 = 1e6;
/// A peer with a higher penalty is not asked while another in its role is trusted.
const MAX_PENALTY: Seconds = 0.8;

/// A peer with its current estimates.
#[derive(Clone, Copy, Debug)]
pub(super) struct Supplier {
    pub(super) offer: Offer,
    pub(super) role: Role,
    pub(super) has_credit: bool,
    pub(super) is_trusted: bool,
}

impl Supplier {
    fn new(pass: &Pass, id: PeerId, role: Role) -> Self {
        let (now, (peer, source)) = (pass.now(), pass.get_peer(id));
        let link = &peer.link;
        let has_room = match link.get_state(now) {
            TransferState::Idle => true,
            TransferState::Overdue => source.requests.is_empty(),
            TransferState::Stalled => false,
            TransferState::Active => {
                link.get_request_count() < MAX_PIPELINED_REQUESTS / 2
                    && link.get_active_backlog() < link.get_credit().min(source.get_max_credit())
            }
        };
        let has_credit = has_room && peer.resume_at <= now && !source.is_backing_off(now);
        Self {
            offer: pass.create_offer(id, peer, source),
            role,
            has_credit,
            is_trusted: is_trusted(now, source),
        }
    }

    /// Requests the slot at `key`. Returns `false` if there is no memory for it.
    pub(super) fn send_request(&mut self, pass: &mut Pass, key: SlotKey) -> Result<bool> {
        let id = self.offer.peer;
        let is_sent = pass.request(id, key, pass.get_peer(id).1.get_memory_class())?;
        *self = Self::new(pass, id, self.role);
        self.has_credit &= is_sent;
        Ok(is_sent)
    }
}

pub(super) fn collect_suppliers(
    pass: &Pass,
    neighbors: &Neighbors,
    is_included: impl Fn(Role) -> bool,
) -> Vec<Supplier> {
    let peers = pass.iter_peers().zip(neighbors.iter_roles());
    let included =
        peers.filter(|((_, peer, _), role)| is_included(*role) && peer.common_height > 0);
    let mut suppliers: Vec<_> =
        included.map(|((id, ..), role)| Supplier::new(pass, id, role)).collect();
    let roles: BTreeSet<_> =
        suppliers.iter().filter(|it| it.is_trusted).map(|it| it.role).collect();
    suppliers.retain(|it| {
        !roles.contains(&it.role)
            || pass.get_peer(it.offer.peer).1.get_penalty(pass.now()) < MAX_PENALTY
    });
    suppliers
}

/// Returns the index of a random one of the holders up to `max_role` that deliver `slot` before it
/// is `due`, or else of the fastest. Returns `None` if the slot should wait for a better holder
/// than those with credit.
pub(super) fn choose_supplier(
    pass: &Pass,
    rng: &mut SmallRng,
    (suppliers, max_role): (&[Supplier], Role),
    (slot, due): (&Slot, Seconds),
) -> Option<(usize, SlotKey)> {
    let length = pass.window().estimate_length(slot).min(MAX_REQUEST_LENGTH);
    let holders = suppliers.iter().enumerate().filter(|(_, it)| {
        it.role <= max_role
            && pass.is_available(it.offer.peer, slot)
            && (slot.late_arrival)
                .is_none_or(|late| is_worth_duplicating(late, it.offer.estimate_arrival(length)))
    });
    let costs = holders.map(|(index, supplier)| {
        let lateness =
            (2.0 * supplier.offer.estimate_arrival(length) - due - ARRIVAL_SLACK).max(0.0);
        let is_idle = pass.get_peer(supplier.offer.peer).1.requests.is_empty();
        let wait = match (supplier.has_credit, is_idle) {
            (true, true) => 0.0,
            (true, false) => 0.1,
            (false, _) => CREDIT_WAIT,
        };
        (lateness + wait + rng.random_range(0.0..0.1), index)
    });
    let (_, index) = costs.min_by(|left, right| left.0.total_cmp(&right.0))?;
    suppliers[index].has_credit.then(|| (index, slot.key()))
}

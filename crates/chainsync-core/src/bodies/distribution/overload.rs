//! Detects sources that too many members ask at once. See `journal/fleet-overload.md`.
//!
//! A source without admission control divides its uplink between all requests. Each body then takes
//! longer than the members wait for it, so all of them ask for the next one too, and that never ends.

use super::neighbors::Neighbors;
use crate::bodies::pass::Pass;
use crate::meter::Seconds;
use crate::wire::MAX_RUN_BYTES;

/// The sources are *overloaded* if their rates add up to less than one run a second.
const OVERLOAD_RATE: f64 = MAX_RUN_BYTES as f64;
/// The rates are valid for this long, and as much longer for each member that precedes this node.
const VALIDITY_PER_TURN: Seconds = 10.0;

#[derive(Debug, Default)]
pub(super) struct SourceLoad {
    /// When a source last sent body bytes.
    received_at: Option<Seconds>,
}

impl SourceLoad {
    pub(super) fn record_bytes(&mut self, now: Seconds) {
        self.received_at = Some(now);
    }

    /// Judges the sources that hold the head run. About `turn` members of the site precede this node.
    pub(super) fn is_overloaded(&self, pass: &Pass, neighbors: &Neighbors, turn: f64) -> bool {
        let sources = neighbors.iter().filter(|(_, it)| it.holds_head && it.role.is_source());
        let rates = sources.map(|(id, neighbor)| match pass.get_peer(id).1.record.rate {
            None if neighbor.is_untried => f64::INFINITY,
            rate => rate.unwrap_or(0.0),
        });
        self.received_at.is_some_and(|at| pass.now() - at < VALIDITY_PER_TURN * (1.0 + turn))
            && (f64::MIN_POSITIVE..OVERLOAD_RATE).contains(&rates.sum())
    }
}

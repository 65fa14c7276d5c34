//! The times that add up to one commit gap, which the progress promise limits to 30 s.

use crate::meter::Seconds;

/// A reachable peer completes its handshake within this time.
pub(crate) const HANDSHAKE_DURATION: Seconds = 4.0;
/// An adequately fast peer delivers its headers and one body within this time.
pub(crate) const PROOF_DURATION: Seconds = 20.0;

/// A wait this long for a commit dials every listed address.
pub(crate) const SEARCH_WAIT: Seconds = 4.0;
/// The same while relays fill the link. The members of a site wait for the same block, so all of
/// them would dial each other at once.
pub(crate) const FED_SEARCH_WAIT: Seconds = 6.0;
/// The longest backoff of a listed address while the node needs blocks.
pub(crate) const MAX_URGENT_BACKOFF: Seconds = 2.0;

/// Time from the start of a commit gap to the deadline of the hold.
pub(crate) const HOLD_DURATION: Seconds = HANDSHAKE_DURATION + PROOF_DURATION;
/// Least time to that deadline from the first claim of the held blocks, if that came late.
pub(crate) const SUPPLIER_HOLD_DURATION: Seconds = PROOF_DURATION + 1.0;
/// The round trips in which a connected peer starts to deliver the headers of its claim.
pub(crate) const PROOF_LATENCY: Seconds = 3.0;
/// Least time on the best chain before a deadline releases a block without a majority, on a synced node.
pub(crate) const MIN_BLOCK_AGE: Seconds = SUPPLIER_HOLD_DURATION - PROOF_LATENCY;
/// Least time from the first held block to that deadline, for a gap that header sync has used up.
pub(crate) const MIN_HOLD_DURATION: Seconds = 4.0;
/// The least hold after a rejection ends this long after the start of the gap, if a contest has used a
/// part of it. The rest of the gap is for the commit.
pub(crate) const MAX_REJECTION_DEADLINE: Seconds = HOLD_DURATION + MIN_HOLD_DURATION + 1.0;
/// The held time, beyond what its headers are worth, that an address gets across restarts. The rest
/// of the gap is for the starts themselves.
pub(crate) const MAX_HOLD_CHARGE: Seconds = 16.0;
/// The held time that a whole proof earns. The margin repays what an outage or the start has cost.
pub(crate) const PROOF_CREDIT: Seconds = 2.0 * PROOF_DURATION;
/// The longest silence or reconnect of a peer that its hold survives.
pub(crate) const MAX_OUTAGE_DURATION: Seconds = 2.5;
/// Time between the dials of an address for which commits wait.
pub(crate) const REDIAL_INTERVAL: Seconds = 0.25;
/// A peer has gone silent after this long, plus the round trips of a reconnect. It allows for the
/// delay of this node's next dial or request after an outage.
pub(crate) const SILENCE_TIMEOUT: Seconds = MAX_OUTAGE_DURATION + 2.0 * REDIAL_INTERVAL;
/// The same if the peer answers no ping or dial either. TCP doubles the time between retransmissions,
/// so the first one after an outage can follow it by as long again.
pub(crate) const BACKOFF_TIMEOUT: Seconds = 2.0 * SILENCE_TIMEOUT;

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_COMMIT_GAP: Seconds = 30.0;

    #[test]
    fn every_path_to_a_commit_fits_in_the_progress_promise() {
        let peer_time = HANDSHAKE_DURATION + PROOF_DURATION;
        let paths = [
            ("search", SEARCH_WAIT + MAX_URGENT_BACKOFF + peer_time),
            ("search while fed by relays", FED_SEARCH_WAIT + peer_time),
            ("hold after a search", SEARCH_WAIT + HANDSHAKE_DURATION + SUPPLIER_HOLD_DURATION),
            ("hold after a rejection", MAX_REJECTION_DEADLINE),
            ("hold after a slow header sync", HOLD_DURATION.max(peer_time + MIN_HOLD_DURATION)),
        ];
        for (name, duration) in paths {
            assert!(duration <= MAX_COMMIT_GAP, "the path `{name}` takes {duration} s");
        }
    }
}

//! Leaves the bodies that members supply to them, since a mirror may charge for each byte.

use super::pass::Pass;
use super::source::Source;
use super::window::Slot;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::{PeerId, Run};

/// A new member's claim counts for this long, in which it proves its chain and gets its first request.
const TRIAL_DURATION: Seconds = 2.0;
/// Mirrors join members that together reach less than this part of the fastest mirror's rate.
const MIN_RATE_FRACTION: f64 = 0.1;
/// The lowest missing run is late after this time, plus a multiple of its time on the link. The most
/// leaves an adequately fast mirror its time within the progress promise.
const LATE_AGES: (Seconds, Seconds) = (3.0, 8.0);
const TRANSFER_TIME_FACTOR: f64 = 3.0;
/// Mirrors then stay in use for this long, so that a member cannot make each run late in turn.
const FALLBACK_DURATION: Seconds = 10.0;

/// Watches the lowest missing run of one kind.
#[derive(Debug, Default)]
struct Wait {
    /// Its first height, and since when it is that run.
    run: Option<(u64, Seconds)>,
    fallback_end: Seconds,
}

impl Wait {
    /// Returns whether `slot`, or a recent one, has been late.
    fn update(&mut self, pass: &Pass, slot: Option<&Slot>) -> bool {
        self.run.take_if(|(height, _)| slot.is_none_or(|slot| slot.run.first_height != *height));
        if let Some(slot) = slot {
            let (_, since) = *self.run.get_or_insert((slot.run.first_height, pass.now()));
            let transfer_time = pass.window().estimate_length(slot) / pass.congestion.get_rate();
            let max_age = LATE_AGES.1.min(LATE_AGES.0 + TRANSFER_TIME_FACTOR * transfer_time);
            if pass.now() - since > max_age {
                self.fallback_end = pass.now() + FALLBACK_DURATION;
            }
        }
        pass.now() < self.fallback_end
    }
}

#[derive(Debug, Default)]
pub(super) struct MirrorFilter {
    head: Wait,
    /// Repairs and the backfill.
    background: Wait,
}

/// The members whose bodies no mirror is asked for in one pass.
#[derive(Debug, Default)]
pub(super) struct PreferredMembers {
    head: Vec<PeerId>,
    background: Vec<PeerId>,
}

impl PreferredMembers {
    /// Whether one of them holds `run`.
    pub(super) fn has_run(&self, pass: &Pass, run: Run) -> bool {
        let is_background = run.first_height <= pass.window().consumed_height();
        let ids = if is_background { &self.background } else { &self.head };
        ids.iter().map(|id| &pass.context.peers[id]).any(|peer| {
            let claim = peer.claim();
            let claimed_heights =
                claim.first_body_height..=claim.last_body_height.unwrap_or(claim.height);
            peer.has_run(run)
                || (is_new(pass.now(), peer)
                    && [run.first_height, run.last.height]
                        .iter()
                        .all(|it| claimed_heights.contains(it)))
        })
    }
}

fn is_new(now: Seconds, peer: &Peer) -> bool {
    now - peer.connected_at() < TRIAL_DURATION
}

/// Returns the rate of a working member that has bodies from `height` up. It is infinite until it is measured.
fn find_member_rate(now: Seconds, (peer, source): (&Peer, &Source), height: u64) -> Option<f64> {
    let is_working =
        peer.capabilities().is_member() && source.get_max_credit() > 0.0 && !peer.is_in_debt();
    let is_supplying = (source.has_delivered() || !source.requests.is_empty())
        && peer.find_last_held_height() >= height;
    let is_measured = !is_new(now, peer) && peer.link().is_measured();
    (is_working && (is_supplying || is_new(now, peer)))
        .then(|| if is_measured { peer.link().get_rate() } else { f64::INFINITY })
}

impl MirrorFilter {
    pub(super) fn select_members(&mut self, pass: &Pass) -> PreferredMembers {
        let mirrors = pass.context.peers.values().filter(|peer| peer.is_mirror());
        let Some(mirror_rate) = mirrors.map(|peer| peer.link().get_rate()).reduce(f64::max) else {
            return PreferredMembers::default();
        };
        let select = |wait: &mut Wait, slot: Option<&Slot>| {
            let height = slot.map_or(u64::MAX, |slot| slot.run.first_height);
            let members = pass.iter_peers().filter_map(|(id, peer, source)| {
                Some((id, find_member_rate(pass.now(), (peer, source), height)?))
            });
            let (ids, rates): (Vec<_>, Vec<_>) = members.unzip();
            let is_slow = rates.iter().sum::<f64>() < MIN_RATE_FRACTION * mirror_rate;
            if wait.update(pass, slot) || is_slow { Vec::new() } else { ids }
        };
        let window = pass.window();
        let background =
            window.get_head(0).filter(|it| it.run.first_height <= window.consumed_height());
        PreferredMembers {
            head: select(&mut self.head, window.get_requestable_head()),
            background: select(&mut self.background, background),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::bodies::fixture::Fixture;
    use crate::wire::{Claim, Features};

    const BLOCK_COUNT: u64 = 400;

    /// Returns the heights that a mirror is asked for beside a member, and the seconds for all blocks.
    fn run_download(member_rates: (f64, f64), last_body_height: u64) -> (Vec<u64>, f64) {
        let mut fixture = Fixture::new(BLOCK_COUNT as usize, 1 << 30);
        let mirror = fixture.add_mirror(100e6);
        let index =
            fixture.add_peer_with_features(member_rates.0, member_rates.1, Features::MEMBERSHIP);
        let claim = Claim {
            height: last_body_height,
            last_body_height: Some(last_body_height),
            ..Claim::default()
        };
        fixture.peers.get_mut(&crate::PeerId(index as u64)).unwrap().replace_claim(claim);
        let seconds = fixture.run_to_height(BLOCK_COUNT);
        (std::mem::take(&mut fixture.servers[mirror].heights), seconds)
    }

    #[test]
    fn mirror_supplies_only_the_bodies_that_a_slower_member_lacks() {
        assert_eq!(run_download((30e6, 30e6), BLOCK_COUNT).0, [0_u64; 0]);
        let (mut heights, _) = run_download((30e6, 30e6), 300);
        heights.sort_unstable();
        assert_eq!(heights, Vec::from_iter(301..=BLOCK_COUNT));
    }

    #[test]
    fn silent_or_dripping_member_delays_a_mirror_by_seconds() {
        let (_, alone_seconds) = run_download((30e6, 0.0), 0);
        for bytes_per_second in [0.0, 20e3, 1e6] {
            let (_, seconds) = run_download((30e6, bytes_per_second), BLOCK_COUNT);
            assert!(seconds < alone_seconds + 10.0, "{seconds} s at {bytes_per_second} B/s");
        }
    }
}

//! Leaves the bodies that members supply to them, since a mirror may charge for each byte.

use std::ops::RangeInclusive;

use super::pass::Pass;
use super::source::Source;
use super::window::Slot;
use crate::meter::Seconds;
use crate::peers::Peer;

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

/// Returns the heights that a member supplies, and its rate. That is infinite until it is measured.
fn describe_supply(
    now: Seconds,
    peer: &Peer,
    source: &Source,
) -> Option<(RangeInclusive<u64>, f64)> {
    let (claim, link) = (peer.claim(), peer.link());
    let is_new = now - peer.connected_at() < TRIAL_DURATION;
    let is_working = (is_new || source.has_delivered() || !source.requests.is_empty())
        && source.get_max_credit() > 0.0
        && !peer.is_in_debt();
    let proven_height = if is_new { claim.height } else { peer.common_height() };
    let last_height = proven_height.min(claim.last_body_height.unwrap_or(u64::MAX));
    let rate = if is_new || !link.is_measured() { f64::INFINITY } else { link.get_rate() };
    (is_working && peer.capabilities().is_member())
        .then(|| (peer.get_first_body_height()..=last_height, rate))
}

impl MirrorFilter {
    /// Returns the heights that no mirror is asked for in this pass.
    pub(super) fn list_member_heights(&mut self, pass: &Pass) -> Vec<RangeInclusive<u64>> {
        let mirrors = pass.context.peers.values().filter(|peer| peer.is_mirror());
        let Some(mirror_rate) = mirrors.map(|peer| peer.link().get_rate()).reduce(f64::max) else {
            return Vec::new();
        };
        let (window, consumed_height) = (pass.window(), pass.window().consumed_height());
        let background = window.get_head(0).filter(|it| it.run.first_height <= consumed_height);
        let head = window.get_requestable_head();
        let supplies = pass
            .iter_peers()
            .filter_map(|(_, peer, source)| describe_supply(pass.now(), peer, source));
        let supplies: Vec<_> = supplies.collect();
        let mut heights = Vec::new();
        for (wait, slot, bounds) in [
            (&mut self.background, background, 0..=consumed_height),
            (&mut self.head, head, consumed_height + 1..=u64::MAX),
        ] {
            let first_height = slot.map_or(u64::MAX, |slot| slot.run.first_height);
            let holders = || supplies.iter().filter(|(heights, _)| *heights.end() >= first_height);
            let rate: f64 = holders().map(|(_, rate)| rate).sum();
            if !wait.update(pass, slot) && rate >= MIN_RATE_FRACTION * mirror_rate {
                heights.extend(
                    holders().map(|(it, _)| {
                        *it.start().max(bounds.start())..=*it.end().min(bounds.end())
                    }),
                );
            }
        }
        heights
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

//! Tells a transfer that the link limits from one that its peer limits.

use crate::PeerId;
use crate::bodies::pass::Pass;
use crate::bodies::source::Source;
use crate::meter::Seconds;

/// Rates count as equal above this ratio. So the link is full above this fraction of its rate.
pub(super) const EQUAL_RATE_RATIO: f64 = 0.87;
/// A transfer below this fraction of the fastest one's rate is limited by its peer.
const EQUAL_SHARE_RATIO: f64 = 0.7;
/// More transfers than this overflow the queue of a full link. TCP then gives them shares that differ
/// tenfold, and a low one says nothing about its peer.
const MAX_FAIR_COUNT: usize = 4;
/// If that many leave the link idle for so many updates, their mean counts as this part of its rate.
const MEAN_SAMPLE_COUNT: usize = 16;
const MEAN_RATE_RATIO: f64 = 0.95;
/// If that lowers it by this factor, the rates that were recorded against it are discarded.
const MAX_FALL_RATIO: f64 = 2.0;
/// Time for the rates to settle after a transfer has ended.
pub(super) const SETTLING_TIME: Seconds = 0.5;
/// While the link is the limit, its rate follows the total with this time constant.
const RATE_TIME_CONSTANT: Seconds = 2.0;
/// Time between two scans of all peers.
const UPDATE_INTERVAL: Seconds = 0.1;

/// The rate of the node's own link.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Capacity {
    /// The highest total rate, which is only a lower bound unless it is confirmed.
    pub(super) rate: f64,
    /// The highest value of `rate` since the peers' rates were last discarded.
    peak_rate: f64,
    /// The latest total rates, and how many in a row had more than [`MAX_FAIR_COUNT`] transfers.
    samples: [f64; MEAN_SAMPLE_COUNT],
    crowded_count: usize,
    /// The rate at which the link last proved to be the limit.
    confirmed_rate: f64,
    /// When transfers were closed for a peer with an equal share, and its rate then. The link was the
    /// limit only if that rises.
    pub(super) experiment: Option<(Seconds, PeerId, f64)>,
    full_at: Seconds,
    /// The number of transfers, and when it last fell.
    transfer_count: usize,
    ended_at: Seconds,
    updated_at: Seconds,
}

impl Capacity {
    pub(super) fn is_confirmed(&self) -> bool {
        EQUAL_RATE_RATIO * self.rate < self.confirmed_rate
    }

    /// Time for which the link has had unused rate.
    pub(super) fn get_idle_time(&self) -> Seconds {
        (self.updated_at - self.full_at - SETTLING_TIME).max(0.0)
    }

    /// Returns the rate that the peer of `source` may reach if it has the link to itself.
    pub(super) fn get_max_rate(&self, source: &Source) -> f64 {
        source.record.max_rate.unwrap_or(self.rate).max(1.0)
    }

    /// The same for the peer `id`, which is sending. On an idle link it is at its own rate, and
    /// trials may follow each other too fast for that to be recorded.
    pub(super) fn estimate_max_rate(&self, pass: &Pass, id: PeerId) -> f64 {
        match pass.get_peer(id) {
            (peer, source)
                if source.record.max_rate.is_none() && self.get_idle_time() > SETTLING_TIME =>
            {
                peer.link().get_rate().max(peer.link().get_recent_rate())
            }
            (_, source) => self.get_max_rate(source),
        }
    }

    /// Takes the link for the limit of the peer `id` again, because it may have slowed down.
    pub(super) fn reset_rates(&mut self, pass: &mut Pass, id: PeerId) {
        if self.transfer_count > 2 && pass.now() - self.ended_at > 2.0 * SETTLING_TIME {
            self.rate = self.rate.min(pass.congestion.get_rate());
        }
        (self.full_at, self.updated_at) = (pass.now(), pass.now());
        pass.transfers.sources.entry(id).and_modify(|it| it.record.max_rate = None);
    }

    pub(super) fn update(&mut self, pass: &mut Pass) {
        let (now, congestion) = (pass.now(), pass.congestion);
        if now - self.updated_at < UPDATE_INTERVAL {
            return;
        }
        let mut is_limit = congestion.get_share().is_some();
        // Either measurement alone can overshoot.
        let rate = congestion.get_current_rate(now);
        let rate = congestion.get_sample_rate().clamp(EQUAL_RATE_RATIO * rate, rate);
        let weight = if is_limit { UPDATE_INTERVAL / RATE_TIME_CONSTANT } else { 0.0 };
        (self.rate, self.updated_at) = (rate.max((1.0 - weight) * self.rate + weight * rate), now);
        let mean_rate = self.update_mean_rate(rate);
        // Many transfers lose packets, and each repaired loss releases a burst above the link's rate.
        if let Some(mean_rate) = mean_rate.filter(|it| *it < EQUAL_RATE_RATIO * self.rate) {
            self.rate = mean_rate / MEAN_RATE_RATIO;
        }
        self.peak_rate = self.peak_rate.max(self.rate);
        let has_collapsed = congestion.has_collapsed(now);
        if has_collapsed || (mean_rate.is_some() && MAX_FALL_RATIO * self.rate < self.peak_rate) {
            // Against the earlier rate the link would look idle, and so every peer slow.
            self.rate = if has_collapsed { rate } else { self.rate };
            (self.peak_rate, self.full_at) = (self.rate, now);
            // The peers may have slowed down instead.
            self.confirmed_rate = 0.0;
            pass.transfers
                .sources
                .values_mut()
                .filter(|it| !it.requests.is_empty())
                .for_each(|it| it.record.max_rate = None);
        }
        if congestion.get_current_rate(now) > EQUAL_RATE_RATIO * self.rate {
            self.full_at = now;
        }
        if let Some((_, id, rate)) = self.experiment.take_if(|it| now - it.0 > 2.0 * SETTLING_TIME)
            && let Some(peer) = pass.context.peers.get(&id)
        {
            is_limit |=
                self.full_at == now || EQUAL_RATE_RATIO * peer.link().get_recent_rate() > rate;
            if !is_limit {
                (self.rate, self.confirmed_rate) = (self.rate / EQUAL_RATE_RATIO.powi(2), 0.0);
            }
        }
        if self.measure_peers(pass) || is_limit {
            self.confirmed_rate = self.rate;
        }
    }

    /// Adds the total `rate`, and returns the mean if all samples had many transfers.
    fn update_mean_rate(&mut self, rate: f64) -> Option<f64> {
        self.samples[self.crowded_count % MEAN_SAMPLE_COUNT] = rate;
        self.crowded_count =
            if self.transfer_count > MAX_FAIR_COUNT { self.crowded_count + 1 } else { 0 };
        let mean_rate = self.samples.iter().sum::<f64>() / MEAN_SAMPLE_COUNT as f64;
        (self.crowded_count >= MEAN_SAMPLE_COUNT && mean_rate > 0.0).then_some(mean_rate)
    }

    /// Records the rate of each peer that the link does not limit. Returns whether a full link has
    /// slowed down such a peer.
    fn measure_peers(&mut self, pass: &mut Pass) -> bool {
        let (now, peers) = (pass.now(), &*pass.context.peers);
        let ids: Vec<_> = peers.keys().copied().filter(|id| pass.is_sending(*id)).collect();
        // The bytes of a closed connection still take link time, and are never reported.
        if std::mem::replace(&mut self.transfer_count, ids.len()) > ids.len() {
            self.ended_at = now;
        }
        let is_full = self.get_idle_time() == 0.0;
        let has_spare_rate = !is_full && now - self.ended_at > SETTLING_TIME;
        let links = ids.iter().map(|id| (id, peers[id].link()));
        let links = links.filter(|(_, link)| link.has_recent_payload(now) && link.is_measured());
        let rates = links.clone().map(|(_, link)| link.get_recent_rate().min(link.get_rate()));
        let (share, mut is_slowed) = (rates.fold(0.0, f64::max), false);
        for (id, link) in links.filter(|(_, link)| !link.is_in_slow_start(now)) {
            let Some(source) = pass.transfers.sources.get_mut(id) else { continue };
            // The average is slow to follow a fall, which may be a link that has just filled.
            let (rate, max_rate) =
                (link.get_rate().max(link.get_recent_rate()), &mut source.record.max_rate);
            let is_settled = source.requested_at.is_some_and(|at| now - at > SETTLING_TIME)
                || source.requests.len() > 1;
            let is_below_share = rate < EQUAL_SHARE_RATIO * share && ids.len() <= MAX_FAIR_COUNT;
            if is_settled && (has_spare_rate || is_below_share) {
                *max_rate = Some(rate);
            }
            max_rate.take_if(|it| *it < EQUAL_RATE_RATIO * rate);
            is_slowed |= max_rate.is_some_and(|it| rate < EQUAL_RATE_RATIO * it);
        }
        is_full && is_slowed
    }
}

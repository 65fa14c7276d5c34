//! One direction of one connection, across the sender's uplink and the receiver's downlink.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::bucket::{Allowance, BLOCKED_POLL_INTERVAL, Bucket, Meter};
use super::endpoint::{Endpoint, read_clock};

/// Paces the bytes from one endpoint to another. Times are [`read_clock`] values.
#[derive(Debug)]
pub struct Flow {
    sender: Endpoint,
    receiver: Endpoint,
    uplink_meter: Meter,
    downlink_meter: Meter,
    /// The uplink of this endpoint is the link between the two sites.
    site_link: Option<(Endpoint, Meter)>,
    /// Limits the flow to one TCP window per round trip.
    window_bucket: Bucket,
    window_meter: Meter,
}

impl Flow {
    /// Creates a flow that was idle until `now`.
    pub fn new(sender: Endpoint, receiver: Endpoint, now: Duration) -> Self {
        sender.uplink().flow_count.fetch_add(1, Relaxed);
        receiver.downlink().flow_count.fetch_add(1, Relaxed);
        let mut meter = Meter::default();
        meter.mark_idle_until(now);
        Self {
            sender,
            receiver,
            uplink_meter: meter,
            downlink_meter: meter,
            site_link: None,
            window_bucket: Bucket::new(None),
            window_meter: meter,
        }
    }

    /// Limits the flow to `connection_count` windows per `round_trip`, if an endpoint has a
    /// maximum window.
    pub fn limit_window(&mut self, round_trip: Duration, connection_count: usize) {
        let windows = [&self.sender, &self.receiver].map(Endpoint::get_max_window);
        let window = windows.into_iter().flatten().min().filter(|_| !round_trip.is_zero());
        let round_trip_rate = connection_count as f64 / round_trip.as_secs_f64();
        self.window_bucket.set_rate(window.map(|length| (length as f64 * round_trip_rate) as u64));
    }

    /// Also passes the flow through the uplink of `site_link`, if there is one.
    pub fn with_site_link(mut self, site_link: Option<Endpoint>) -> Self {
        if let Some(link) = site_link {
            link.uplink().flow_count.fetch_add(1, Relaxed);
            self.site_link = Some((link, self.uplink_meter));
        }
        self
    }

    /// Waits while either endpoint, or the link between their sites, is partitioned.
    pub async fn wait_until_reachable(&mut self) {
        while self.sender.is_partitioned()
            || self.receiver.is_partitioned()
            || self.site_link.as_ref().is_some_and(|(link, _)| link.is_partitioned())
        {
            tokio::time::sleep(BLOCKED_POLL_INTERVAL).await;
            self.mark_idle_until(read_clock());
        }
    }

    /// See [`Meter::mark_idle_until`].
    pub fn mark_idle_until(&mut self, now: Duration) {
        self.uplink_meter.mark_idle_until(now);
        self.downlink_meter.mark_idle_until(now);
        self.window_meter.mark_idle_until(now);
        self.site_link.iter_mut().for_each(|(_, meter)| meter.mark_idle_until(now));
    }

    /// Returns what all links allow at `now`.
    pub fn get_allowance(&self, now: Duration) -> Allowance {
        let uplink = self.uplink_meter.get_allowance(self.sender.uplink(), now);
        let downlink = self.downlink_meter.get_allowance(self.receiver.downlink(), now);
        let site =
            self.site_link.iter().map(|(link, meter)| meter.get_allowance(link.uplink(), now));
        let window = self.window_meter.get_allowance(&self.window_bucket, now);
        site.fold(uplink.intersect(downlink).intersect(window), Allowance::intersect)
    }

    /// Records `length` sent bytes on all links.
    pub fn record_sent(&mut self, length: usize, now: Duration) {
        self.uplink_meter.record_sent(self.sender.uplink(), length, now);
        self.downlink_meter.record_sent(self.receiver.downlink(), length, now);
        self.window_meter.record_sent(&self.window_bucket, length, now);
        if let Some((link, meter)) = &mut self.site_link {
            meter.record_sent(link.uplink(), length, now);
        }
    }
}

impl Drop for Flow {
    fn drop(&mut self) {
        let now = read_clock();
        self.uplink_meter.flush(self.sender.uplink(), now);
        self.downlink_meter.flush(self.receiver.downlink(), now);
        self.sender.uplink().flow_count.fetch_sub(1, Relaxed);
        self.receiver.downlink().flow_count.fetch_sub(1, Relaxed);
        if let Some((link, meter)) = &mut self.site_link {
            meter.flush(link.uplink(), now);
            link.uplink().flow_count.fetch_sub(1, Relaxed);
        }
    }
}

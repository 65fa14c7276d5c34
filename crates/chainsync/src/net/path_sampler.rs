//! Turns the kernel's statistics of one connection into the samples that pace uploads.

use std::time::Duration;

use chainsync_core::connection::PathSample;

use super::socket_options::PathStatistics;

/// Each acknowledgement keeps this part of the kernel's mean round trip (RFC 6298).
const ROUND_TRIP_RETENTION: f64 = 7.0 / 8.0;

/// The values at the previous sample.
#[derive(Debug, Default)]
pub(super) struct PathSampler {
    sampled_at: Duration,
    path: PathStatistics,
    queue_delay: Duration,
    queued_bytes: usize,
    /// Payload bytes since then.
    written_bytes: usize,
}

impl PathSampler {
    pub(super) fn new(now: Duration) -> Self {
        Self { sampled_at: now, ..Self::default() }
    }

    pub(super) fn record_write(&mut self, payload_length: usize) {
        self.written_bytes += payload_length;
    }

    /// `queued_bytes` are those in the send buffers of the connection and its subflows.
    pub(super) fn take_sample(
        &mut self,
        now: Duration,
        path: PathStatistics,
        queued_bytes: usize,
        awaits_reply: bool,
    ) -> PathSample {
        // A connection that sends only requests gets so few acknowledgements that its mean lags by
        // many seconds. So the part of the earlier ones is removed.
        let new_count =
            path.acknowledged_segment_count.wrapping_sub(self.path.acknowledged_segment_count);
        let mut queue_delay = self.queue_delay;
        if new_count > 0 {
            let weight = ROUND_TRIP_RETENTION.powf(new_count.into());
            let new_part =
                path.mean_round_trip.saturating_sub(self.path.mean_round_trip.mul_f64(weight));
            queue_delay = new_part.div_f64(1.0 - weight).saturating_sub(path.min_round_trip);
        }
        let queued_bytes = queued_bytes.saturating_sub(path.reordered_bytes);
        let acknowledged_bytes =
            (self.queued_bytes + self.written_bytes).saturating_sub(queued_bytes);
        let upload_rate = acknowledged_bytes as f64 / (now - self.sampled_at).as_secs_f64();
        *self = Self { sampled_at: now, path, queue_delay, queued_bytes, written_bytes: 0 };
        PathSample { upload_rate, queue_delay: awaits_reply.then_some(queue_delay) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_acknowledgement_shows_the_whole_delay_and_buffered_bytes_are_no_rate() {
        let mut sampler = PathSampler::new(Duration::ZERO);
        // The second mean follows one round trip of 840 ms.
        let samples = [(1, 40, 100), (2, 140, 101), (3, 140, 101)].map(|(seconds, mean, count)| {
            let path = PathStatistics {
                mean_round_trip: Duration::from_millis(mean),
                min_round_trip: Duration::from_millis(40),
                acknowledged_segment_count: count,
                ..PathStatistics::default()
            };
            sampler.record_write(1000);
            let sample = sampler.take_sample(Duration::from_secs(seconds), path, 600, true);
            (sample.upload_rate, sample.queue_delay.unwrap().as_millis())
        });
        assert_eq!(samples, [(400.0, 0), (1000.0, 800), (1000.0, 800)]);
    }
}

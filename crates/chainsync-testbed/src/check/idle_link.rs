//! Finds a period in which a node's link is idle although honest peers have its blocks.

/// Longer than a hold, which may leave the link idle.
const WINDOW_SECONDS: f64 = 30.0;
/// With more, a hold could cover the rest of the window.
const MAX_DOWNTIME_SECONDS: f64 = 2.0;
/// The link is idle while it carries less than this fraction of what honest peers can supply.
const MIN_UTILIZATION: f64 = 0.1;
/// At this many headers or blocks per second, round trips may limit the rate instead of bytes.
const MIN_BLOCK_RATE: f64 = 500.0;

/// The state of one node's download.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkSample {
    /// Time since the start of the run.
    pub seconds: f64,
    /// Header and body bytes that the node's current process has received.
    pub received_bytes: u64,
    /// The sum of its header height and its downloaded height.
    pub height_sum: u64,
    /// Bytes of the bodies that it must commit, above its downloaded height.
    pub missing_bytes: u64,
}

/// Returns the evidence of the first idle period in `samples`, which are in order of time. Each
/// item of `supply` is a time, and the bytes per second that honest peers can deliver from then on.
pub fn find_idle_link(samples: &[LinkSample], supply: &[(f64, f64)]) -> Option<String> {
    samples.iter().enumerate().find_map(|(index, last)| {
        let first_index = samples.partition_point(|it| it.seconds <= last.seconds - WINDOW_SECONDS);
        let window = &samples[first_index.checked_sub(1)?..=index];
        let (first, seconds) = (window[0], last.seconds - window[0].seconds);
        let start = supply.partition_point(|(time, _)| *time <= first.seconds).checked_sub(1)?;
        let rates = supply[start..].iter().take_while(|(time, _)| *time <= last.seconds);
        let rate = rates.map(|(_, rate)| *rate).reduce(f64::min)?;
        // A restart resets the counter.
        let increments = window.windows(2).map(|pair| {
            let bytes = pair[1].received_bytes;
            bytes.checked_sub(pair[0].received_bytes).unwrap_or(bytes)
        });
        let (min_bytes, bytes) = (MIN_UTILIZATION * rate * seconds, increments.sum::<u64>() as f64);
        let restarts = window.windows(2).filter(|it| it[1].received_bytes < it[0].received_bytes);
        let downtime: f64 = restarts.map(|pair| pair[1].seconds - pair[0].seconds).sum();
        let is_idle = bytes < min_bytes
            && downtime <= MAX_DOWNTIME_SECONDS
            && last.missing_bytes as f64 > min_bytes
            && (last.height_sum.saturating_sub(first.height_sum) as f64) < MIN_BLOCK_RATE * seconds;
        is_idle.then(|| {
            format!(
                "{:.0} bytes/s arrived from {:.2} s to {:.2} s, while honest peers could send \
                 {rate:.0} and {} bytes were missing",
                bytes / seconds,
                first.seconds,
                last.seconds,
                last.missing_bytes
            )
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUPPLY: [(f64, f64); 1] = [(0.0, 1e6)];

    /// Describes a download of 200 MB at 1 MB/s, which has `slow_rate` from 10 s to `end_seconds`.
    fn create_samples(slow_rate: u64, end_seconds: u64) -> Vec<LinkSample> {
        let mut received_bytes = 0;
        let create_sample = |seconds: u64| {
            let is_slow = (11..=end_seconds).contains(&seconds);
            received_bytes += if is_slow { slow_rate } else { 1_000_000 };
            let (height_sum, missing_bytes) =
                (received_bytes / 1_000_000, 200_000_000 - received_bytes);
            LinkSample { seconds: seconds as f64, received_bytes, height_sum, missing_bytes }
        };
        (0..100).map(create_sample).collect()
    }

    #[test]
    fn trickle_for_30_seconds_is_found_and_a_shorter_pause_is_not() {
        let evidence = find_idle_link(&create_samples(90_000, 40), &SUPPLY).unwrap();
        assert!(
            evidence.starts_with("90000 bytes/s arrived from 10.00 s to 40.00 s"),
            "{evidence}"
        );
        assert_eq!(find_idle_link(&create_samples(110_000, 99), &SUPPLY), None);
        assert_eq!(find_idle_link(&create_samples(0, 35), &SUPPLY), None);
    }

    #[test]
    fn counter_that_a_restart_resets_is_not_an_idle_link() {
        let mut samples = create_samples(0, 0);
        samples[30..].iter_mut().for_each(|it| it.received_bytes -= 29_000_000);
        assert_eq!(find_idle_link(&samples, &SUPPLY), None);
        samples[40..].iter_mut().for_each(|it| it.received_bytes = 12_000_000);
        assert!(find_idle_link(&samples, &SUPPLY).is_some());
    }

    #[test]
    fn restart_does_not_hide_an_idle_link() {
        let mut samples = create_samples(0, 45);
        samples[25..].iter_mut().for_each(|it| it.received_bytes -= 11_000_000);
        assert!(find_idle_link(&samples, &SUPPLY).is_some());
    }

    #[test]
    fn link_may_idle_without_supply_or_missing_bodies_and_while_headers_arrive() {
        let samples = create_samples(0, 50);
        assert!(find_idle_link(&samples, &SUPPLY).is_some());
        assert_eq!(find_idle_link(&samples, &[(0.0, 1e6), (20.0, 0.0), (30.0, 1e6)]), None);
        let edit = |change: fn(LinkSample) -> LinkSample| {
            find_idle_link(&samples.iter().copied().map(change).collect::<Vec<_>>(), &SUPPLY)
        };
        assert_eq!(edit(|it| LinkSample { missing_bytes: 1_000_000, ..it }), None);
        assert_eq!(edit(|it| LinkSample { height_sum: 600 * it.seconds as u64, ..it }), None);
    }
}

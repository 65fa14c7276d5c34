//! Runs the controller against peers with a fixed window for each connection, behind one link.

use super::*;
use crate::peers::Remote;
use crate::peers::link::Link;
use crate::wire::{Capabilities, Claim, PayloadKind};
use crate::{Action, RequestId};

const STEP: Seconds = 0.06;
/// Each peer sends one reply that never ends.
const REPLY_LENGTH: usize = 1 << 50;

struct Network {
    controller: SubflowController,
    peers: PeerTable,
    now: Seconds,
    /// Bytes per round trip of one connection, and how many more each further peer has.
    window: f64,
    window_step: f64,
    link_rate: f64,
    /// The most subflows that a peer grants.
    granted_count: usize,
    is_peer_limited: bool,
    free_bytes: usize,
    /// Earlier bytes are headers.
    first_body_at: Seconds,
    stored_bytes: u64,
    /// The time, the peer and the count of each request for subflows.
    requests: Vec<(Seconds, PeerId, u8)>,
}

impl Network {
    fn new(peer_count: u64, round_trip: Seconds, window: f64, link_rate: f64) -> Self {
        let mut network = Self {
            controller: SubflowController::new(512),
            peers: PeerTable::default(),
            now: 0.0,
            window,
            window_step: 0.0,
            link_rate,
            granted_count: MAX_SUBFLOW_COUNT,
            is_peer_limited: true,
            free_bytes: 2_000_000_000,
            first_body_at: 0.0,
            stored_bytes: 0,
            requests: Vec::new(),
        };
        (0..peer_count).for_each(|index| network.add_peer(index, index as u8, round_trip));
        network
    }

    fn add_peer(&mut self, id: u64, host: u8, round_trip: Seconds) {
        let address = ([192, 0, 2, host], 9333).into();
        let remote = Remote { address, is_inbound: false, is_discovered: false };
        let capabilities = Capabilities { features: Features::SUBFLOWS, ..Capabilities::default() };
        let mut link = Link::new(self.now, round_trip);
        link.push(self.now - round_trip, Some(PayloadKind::Bodies), REPLY_LENGTH);
        let peer = Peer::new(self.now, remote, capabilities, link, Claim::default());
        self.peers.insert(PeerId(id), peer);
    }

    fn run_until(&mut self, end: Seconds) {
        while self.now < end {
            self.now += STEP;
            let count_subflows = |link: &Link| link.subflow_count().min(self.granted_count);
            let compute_rate = |id: &PeerId, link: &Link| {
                let window = self.window + id.0 as f64 * self.window_step;
                count_subflows(link).max(1) as f64 * window / link.round_trip
            };
            let total_rate: f64 =
                self.peers.iter().map(|(id, it)| compute_rate(id, it.link())).sum();
            for (id, peer) in self.peers.iter_mut() {
                let link = peer.link_mut();
                let bytes = compute_rate(id, link) * (self.link_rate / total_rate).min(1.0) * STEP;
                let received = (link.received_bytes + bytes as u64) as usize;
                link.set_mapped(count_subflows(link) > 0);
                link.handle_progress(self.now, RequestId(1), received, REPLY_LENGTH);
                self.stored_bytes += if self.now < self.first_body_at { 0 } else { bytes as u64 };
            }
            let Self { now, stored_bytes, is_peer_limited, free_bytes, .. } = *self;
            self.controller.update(now, &mut self.peers, stored_bytes, is_peer_limited, free_bytes);
            while let Some(Action::Send { peer, message }) = self.peers.poll_action() {
                if let Message::Subflow(SubflowMessage::Request(count)) = message {
                    self.requests.push((now, peer, count));
                }
            }
        }
    }

    fn get_counts(&self) -> Vec<usize> {
        self.peers.values().map(|peer| peer.link().subflow_count()).collect()
    }

    /// Returns when the peer `id` was asked for subflows while it had none, and for how many.
    fn list_trials(&self, id: u64) -> Vec<(Seconds, u8)> {
        let mut previous_count = 0;
        let requests = self.requests.iter().filter(|(_, peer, _)| *peer == PeerId(id));
        let trials = requests.filter(|it| std::mem::replace(&mut previous_count, it.2) == 0);
        trials.map(|(time, _, count)| (*time, *count)).collect()
    }
}

#[test]
fn few_distant_peers_get_a_computed_count_as_soon_as_their_window_is_large() {
    for (peer_count, round_trip, expected_count) in [(1, 0.15, 32), (3, 0.07, 9), (10, 0.1, 4)] {
        let mut network = Network::new(peer_count, round_trip, 3e6, 500e6);
        network.run_until(0.1);
        assert_eq!(network.get_counts(), vec![expected_count; peer_count as usize]);
        network.run_until(60.0);
        assert_eq!(network.list_trials(0).len(), 1);
        assert!(network.get_counts().iter().all(|count| *count >= expected_count));
    }
}

#[test]
fn many_peers_and_small_windows_wait_for_a_measured_baseline() {
    for (peer_count, window) in [(20, 3e6), (1, 60e3)] {
        let mut network = Network::new(peer_count, 0.08, window, 10e9);
        network.run_until(4.0);
        let (time, count) = network.list_trials(0)[0];
        assert!(time > 1.0 && count == 8, "{count} subflows at {time} s");
    }
}

#[test]
fn early_trial_ends_on_a_link_that_the_first_connections_could_fill() {
    let mut network = Network::new(3, 0.1, 3e6, 80e6);
    network.run_until(60.0);
    assert_eq!(network.requests[0].2, 13);
    let (time, _, count) = network.requests[3];
    assert!(time < 4.5 && count == 0, "{:?}", network.requests);
    assert_eq!(network.get_counts(), [0; 3]);
}

#[test]
fn early_trial_waits_a_bounded_time_for_the_first_bodies() {
    for (first_body_at, expected_counts) in [(8.0, &[32][..]), (13.0, &[32, 0][..])] {
        let mut network = Network::new(1, 0.15, 3e6, 500e6);
        network.first_body_at = first_body_at;
        network.run_until(13.0);
        assert!(network.requests.iter().map(|(.., count)| count).eq(expected_counts));
    }
}

#[test]
fn loss_on_a_buffer_limited_path_does_not_lower_the_count() {
    let mut network = Network::new(1, 0.15, 3e6, 500e6);
    network.run_until(10.0);
    network.window = 300e3;
    network.run_until(60.0);
    assert_eq!(network.get_counts(), [32]);
    (network.window, network.link_rate) = (3e6, 15e6);
    network.run_until(90.0);
    assert_eq!(network.get_counts(), [0]);
}

#[test]
fn count_on_a_lossy_path_is_four_times_the_speedup() {
    let mut network = Network::new(1, 0.1, 100e3, 5e6);
    network.run_until(40.0);
    assert!((17..=28).contains(&network.get_counts()[0]), "{:?}", network.requests);
    network.link_rate = 2e6;
    network.run_until(80.0);
    assert!((8..=11).contains(&network.get_counts()[0]), "{:?}", network.requests);
}

#[test]
fn failed_trials_back_off_until_the_rate_changes() {
    let mut network = Network::new(1, 0.1, 200e3, 1e6);
    network.run_until(200.0);
    let (times, counts): (Vec<_>, Vec<_>) = network.list_trials(0).into_iter().unzip();
    assert_eq!(counts, [8, 3, 8, 8]);
    for (pair, delay) in times.windows(2).zip([20.0, 40.0, 80.0]) {
        assert!((delay..delay + 6.0).contains(&(pair[1] - pair[0])), "{times:?}");
    }
    network.link_rate = 50e6;
    network.run_until(210.0);
    assert_eq!(network.get_counts(), [32]);
}

#[test]
fn trial_on_a_fast_link_covers_few_peers_and_prefers_large_windows() {
    let mut network = Network::new(40, 0.05, 2e6, 1.25e9);
    network.window_step = 10e3;
    network.run_until(3.0);
    // The last eight peers have the largest windows, and 270 MB/s.
    assert_eq!(network.get_counts(), [vec![0; 32], vec![8; 8]].concat());
}

#[test]
fn measured_trial_follows_an_early_one_that_loss_has_failed() {
    let mut network = Network::new(1, 0.08, 3e6, 500e6);
    network.run_until(0.1);
    network.window = 60e3;
    network.run_until(15.0);
    let counts: Vec<_> = network.requests.iter().map(|(.., count)| *count).collect();
    assert_eq!(counts, [32, 0, 8, 32]);
}

#[test]
fn no_trial_starts_without_memory_or_on_a_short_path_or_under_another_limit() {
    let changes: [fn(&mut Network); 3] = [
        |network| network.free_bytes = 10_000_000,
        |network| network.add_peer(0, 0, 0.002),
        |network| network.is_peer_limited = false,
    ];
    for apply_change in changes {
        let mut network = Network::new(1, 0.15, 3e6, 500e6);
        apply_change(&mut network);
        network.run_until(60.0);
        assert_eq!(network.requests, []);
    }
}

#[test]
fn peer_that_grants_nothing_keeps_no_part_of_the_limit() {
    let mut network = Network::new(1, 0.15, 3e6, 500e6);
    network.granted_count = 0;
    network.run_until(15.0);
    assert_eq!((network.requests[0].2, network.get_counts()), (32, vec![0]));
}

#[test]
fn total_stays_within_the_limit() {
    let mut network = Network::new(3, 0.15, 3e6, 10e9);
    network.controller = SubflowController::new(30);
    for step in 1..600 {
        network.run_until(0.1 * f64::from(step));
        assert!(network.get_counts().iter().sum::<usize>() <= 30);
    }
    assert_eq!(network.get_counts(), [10; 3]);
}

#[test]
fn reconnect_soon_after_a_request_delays_the_next_one() {
    let mut network = Network::new(1, 0.15, 3e6, 500e6);
    network.run_until(10.0);
    network.peers.remove(&PeerId(0));
    network.add_peer(1, 0, 0.15);
    network.run_until(40.0);
    let (time, _) = network.list_trials(1)[0];
    assert!((30.0..31.0).contains(&time), "{time}");
}

use chainsync_core::wire::ProtocolKind;

use super::*;

const STEP: Duration = Duration::from_millis(5);
const MEGABYTE: usize = 1_000_000;

struct Fixture {
    now: Duration,
    network: Network,
    ports: Vec<Port>,
}

impl Fixture {
    /// Creates hosts with these uplinks and downlinks in MB/s, and no latency.
    fn new(rates: &[(f64, f64)]) -> Self {
        let attach = |(uplink, downlink): &(f64, f64)| Attachment {
            uplink: uplink * 1e6,
            ..Attachment::new(downlink * 1e6, Duration::ZERO)
        };
        Self::with_hosts(rates.iter().map(attach).collect())
    }

    fn with_hosts(attachments: Vec<Attachment>) -> Self {
        let ports = (0..attachments.len()).map(Port::new).collect();
        Self { now: Duration::ZERO, network: Network::new(STEP, attachments), ports }
    }

    fn send_payload(&mut self, source: HostId, target: HostId, length: usize) -> Socket {
        let mut socket = self.ports[source].connect(target, ProtocolKind::Chain);
        let frame = Frame::Payload { length, content: Content::Corrupt };
        socket.send(&mut self.ports[source], frame);
        socket
    }

    fn run_for(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.network.apply_outputs(self.now, &mut self.ports);
            self.now += STEP;
            self.network.advance(self.now, &mut self.ports);
        }
    }

    fn take_frames(&mut self, host: HostId) -> Vec<(f64, Frame)> {
        std::iter::from_fn(|| self.ports[host].inputs.pop_due(self.now))
            .filter_map(|(time, (_, input))| match input {
                Input::Frame(Frame::Open { .. }) => None,
                Input::Frame(frame) => Some((time.as_secs_f64(), frame)),
                _ => None,
            })
            .collect()
    }

    fn assert_arrivals(&mut self, host: HostId, expected: &[f64]) {
        let actual: Vec<f64> = self.take_frames(host).iter().map(|(time, _)| *time).collect();
        assert_eq!(actual.len(), expected.len(), "{actual:?}");
        let is_close = actual.iter().zip(expected).all(|(a, b)| (a - b).abs() < 0.02);
        assert!(is_close, "arrivals at {actual:?}, expected {expected:?}");
    }
}

#[test]
fn downlink_is_shared_max_min_fairly() {
    let mut fixture = Fixture::new(&[(10.0, 10.0), (2.0, 10.0), (100.0, 10.0), (100.0, 10.0)]);
    fixture.send_payload(1, 0, 2 * MEGABYTE);
    fixture.send_payload(2, 0, 9 * MEGABYTE);
    fixture.send_payload(3, 0, 19 * MEGABYTE);
    fixture.run_for(4);
    fixture.assert_arrivals(0, &[1.08, 2.0, 3.0]);
}

#[test]
fn slow_receiver_leaves_the_uplink_to_other_flows() {
    let mut fixture = Fixture::new(&[(10.0, 10.0), (10.0, 1.0), (10.0, 100.0)]);
    fixture.send_payload(0, 1, 3 * MEGABYTE);
    fixture.send_payload(0, 2, 9 * MEGABYTE);
    fixture.run_for(4);
    fixture.assert_arrivals(1, &[3.0]);
    fixture.assert_arrivals(2, &[1.0]);
    assert_eq!(fixture.network.get_sent_body_bytes(0), 12 * MEGABYTE as u64);
}

#[test]
fn message_waits_behind_a_rate_limited_payload() {
    let mut fixture = Fixture::new(&[(10.0, 10.0), (10.0, 10.0)]);
    let mut socket = fixture.send_payload(0, 1, MEGABYTE);
    fixture.ports[0].limit_rate(socket.id, 0.5e6);
    socket.send(&mut fixture.ports[0], Frame::Bytes(vec![0; 10]));
    assert!(!socket.is_writable());
    fixture.run_for(3);
    fixture.assert_arrivals(1, &[2.0, 2.0]);
}

#[test]
fn short_partition_delays_and_long_partition_closes() {
    let mut fixture = Fixture::new(&[(1.0, 1.0), (1.0, 1.0)]);
    fixture.send_payload(0, 1, 2 * MEGABYTE);
    fixture.run_for(1);
    fixture.network.set_partition(1, 1);
    fixture.run_for(10);
    fixture.network.set_partition(1, 0);
    fixture.run_for(2);
    fixture.assert_arrivals(1, &[12.0]);
    fixture.network.set_partition(1, 1);
    fixture.run_for(14);
    fixture.assert_arrivals(0, &[]);
    fixture.run_for(2);
    for host in 0..2 {
        assert!(matches!(fixture.take_frames(host)[..], [(_, Frame::Close)]));
    }
}

#[test]
fn slow_start_delays_a_new_or_idle_connection_but_not_a_warm_one() {
    let mut fixture = Fixture::with_hosts(vec![Attachment::new(1e9, Duration::from_millis(50)); 2]);
    let mut socket = fixture.send_payload(0, 1, 4 * MEGABYTE);
    fixture.run_for(1);
    // 4 MB are 276 initial windows: about eight doublings of 100 ms.
    fixture.assert_arrivals(1, &[0.81]);
    for (idle_seconds, expected) in [(0, 1.05), (10, 12.61)] {
        fixture.run_for(idle_seconds);
        let frame = Frame::Payload { length: MEGABYTE, content: Content::Corrupt };
        socket.send(&mut fixture.ports[0], frame);
        fixture.run_for(1);
        fixture.assert_arrivals(1, &[expected]);
    }
}

#[test]
fn full_queue_delays_a_message_on_another_connection() {
    let mut fixture = Fixture::new(&[(10.0, 1.0), (10.0, 10.0), (10.0, 10.0)]);
    fixture.send_payload(1, 0, 9 * MEGABYTE);
    fixture.run_for(1);
    let mut socket = fixture.ports[2].connect(0, ProtocolKind::Chain);
    socket.send(&mut fixture.ports[2], Frame::Bytes(vec![0; 10]));
    fixture.run_for(1);
    fixture.assert_arrivals(0, &[1.0 + QUEUE_TIME.as_secs_f64()]);
}

#[test]
fn flows_between_two_sites_share_one_link() {
    let attach = |index| Attachment {
        site: Site { index, round_trip: Duration::ZERO, bytes_per_second: 2e6 },
        mesh_round_trip: Some(Duration::ZERO),
        ..Attachment::new(1e7, Duration::ZERO)
    };
    let mut fixture = Fixture::with_hosts([0, 0, 1, 1, 2].map(attach).to_vec());
    for (source, target) in [(0, 2), (1, 3), (0, 4), (1, 0)] {
        fixture.send_payload(source, target, 2 * MEGABYTE);
    }
    fixture.run_for(3);
    for (host, expected) in [(2, 2.0), (3, 2.0), (4, 1.0), (0, 0.22)] {
        fixture.assert_arrivals(host, &[expected]);
    }
    assert_eq!(fixture.network.traffic().find_max_cross_site_bytes(), 4_000_000);
}

#[test]
fn window_limits_each_connection_separately() {
    let source = Attachment::new(1e9, Duration::from_millis(100));
    let target = Attachment { max_window: 1e6, ..Attachment::new(1e9, Duration::ZERO) };
    let mut fixture = Fixture::with_hosts(vec![source, target]);
    let _sockets = [50, 100].map(|length| fixture.send_payload(0, 1, length * MEGABYTE));
    fixture.run_for(12);
    let times: Vec<f64> = fixture.take_frames(1).iter().map(|(time, _)| *time).collect();
    assert!(
        (5.0..6.0).contains(&times[0]) && (times[1] - times[0] - 5.0).abs() < 0.02,
        "{times:?}"
    );
}

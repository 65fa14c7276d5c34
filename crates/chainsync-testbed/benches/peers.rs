//! Measures the shaper's accuracy and the CPU cost of peers, with real processes on loopback.
//!
//! `cargo bench -p chainsync-testbed --bench peers [-- FILTER]`

#[path = "../tests/peer_support/mod.rs"]
mod peer_support;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use chainsync_testbed::chain::ProtocolKind;
use peer_support::{Client, Fixture, Peer, create_plan};

const BLOCK_COUNT: u64 = 200;
const WARM_UP: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_COUNT: usize = 40;
const PIPELINE_DEPTH: u64 = 64;

#[derive(Clone, Copy)]
struct Case {
    name: &'static str,
    protocol: ProtocolKind,
    peer_count: usize,
    bandwidth: Option<u64>,
    downlink: Option<u64>,
    /// Whether relays shape the links instead of the peers.
    is_relayed: bool,
}

fn list_cases() -> Vec<Case> {
    let create_case = |name, peer_count, bandwidth, downlink| Case {
        name,
        protocol: ProtocolKind::Native,
        peer_count,
        bandwidth,
        downlink,
        is_relayed: false,
    };
    let (gigabit, ten_gigabit) = (Some(125_000_000), Some(1_250_000_000));
    vec![
        create_case("unshaped", 1, None, None),
        Case { protocol: ProtocolKind::Bitcoin, ..create_case("unshaped Bitcoin", 1, None, None) },
        create_case("unshaped", 50, None, None),
        create_case("bandwidth 100 kB/s", 1, Some(100_000), None),
        create_case("bandwidth 1 Gbit/s", 1, gigabit, None),
        create_case("bandwidth 10 Gbit/s", 1, ten_gigabit, None),
        create_case("bandwidth 20 Mbit/s", 50, Some(2_500_000), None),
        create_case("bandwidth 480 Mbit/s", 50, Some(60_000_000), None),
        create_case("downlink 1 Gbit/s", 2, None, gigabit),
        create_case("downlink 1 Gbit/s", 50, None, gigabit),
        create_case("downlink 10 Gbit/s", 50, None, ten_gigabit),
        Case { is_relayed: true, ..create_case("relay 1 Gbit/s", 1, None, gigabit) },
        Case { is_relayed: true, ..create_case("relay 10 Gbit/s", 10, None, ten_gigabit) },
    ]
}

fn read_process_file(peer: &Peer, name: &str) -> String {
    std::fs::read_to_string(format!("/proc/{}/{name}", peer.process.0.id())).unwrap()
}

/// Returns the CPU time of single-threaded processes.
fn read_cpu_seconds(peers: &[Peer]) -> f64 {
    let read_nanoseconds = |peer| -> f64 {
        read_process_file(peer, "schedstat").split(' ').next().unwrap().parse().unwrap()
    };
    peers.iter().map(read_nanoseconds).sum::<f64>() / 1e9
}

/// Downloads until `is_stopped`, and counts the body bytes as they arrive.
fn download_bodies(mut client: Client, step: usize, counter: &AtomicU64, is_stopped: &AtomicBool) {
    let mut buffer = vec![0; step];
    (1..=PIPELINE_DEPTH).for_each(|height| client.request_bodies(height, 1));
    for index in PIPELINE_DEPTH.. {
        let mut remaining_length = client.receive_payload_length().unwrap();
        client.request_bodies(1 + index % BLOCK_COUNT, 1);
        while remaining_length > 0 {
            if is_stopped.load(Relaxed) {
                return;
            }
            let length = remaining_length.min(step);
            client.read_bytes(&mut buffer[..length]).unwrap();
            counter.fetch_add(length as u64, Relaxed);
            remaining_length -= length;
        }
    }
}

/// Returns the least and the greatest of `values`, each over their mean.
fn compute_spread(values: &[f64]) -> String {
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    let fold_values = |function| values.iter().copied().reduce(function).unwrap() / mean;
    format!("{:.2} to {:.2}", fold_values(f64::min as fn(f64, f64) -> f64), fold_values(f64::max))
}

fn measure_throughput(case: Case) {
    let fixture = Fixture::new(create_plan(case.protocol, BLOCK_COUNT, 1_000_000));
    // The peers behind relays belong to another node, so that bytes are charged only once.
    let origin = Fixture::new(fixture.tree.plan().clone());
    let owner = if case.is_relayed { &origin } else { &fixture };
    let peers: Vec<_> =
        (0..case.peer_count).map(|_| owner.start_honest_peer(Duration::ZERO)).collect();
    let start_relay = |peer: &Peer| fixture.start_relay(peer.address, Duration::from_millis(2));
    let relays: Vec<_> = peers.iter().filter(|_| case.is_relayed).map(start_relay).collect();
    let shapers = if case.is_relayed { &relays } else { &peers };
    shapers.iter().for_each(|shaper| shaper.endpoint.uplink().set_rate(case.bandwidth));
    fixture.node.downlink().set_rate(case.downlink);
    let expected = case.downlink.or(case.bandwidth.map(|rate| rate * case.peer_count as u64));
    let step =
        expected.map_or(usize::MAX, |rate| rate as usize / 2000 / case.peer_count).min(1 << 18);
    let counters: Vec<_> = shapers.iter().map(|_| AtomicU64::new(0)).collect();
    let is_stopped = AtomicBool::new(false);
    let take_sample = || {
        let counts: Vec<_> = counters.iter().map(|counter| counter.load(Relaxed) as f64).collect();
        (Instant::now(), counts.iter().sum::<f64>(), counts)
    };
    let (samples, cpu_seconds) = std::thread::scope(|scope| {
        for (shaper, counter) in shapers.iter().zip(&counters) {
            let (client, is_stopped) =
                (Client::connect(fixture.branch(), shaper.address), &is_stopped);
            scope.spawn(move || download_bodies(client, step, counter, is_stopped));
        }
        std::thread::sleep(WARM_UP);
        let (start_cpu_seconds, mut samples) = (read_cpu_seconds(shapers), vec![take_sample()]);
        for _ in 0..SAMPLE_COUNT {
            std::thread::sleep(SAMPLE_INTERVAL);
            samples.push(take_sample());
        }
        is_stopped.store(true, Relaxed);
        (samples, read_cpu_seconds(shapers) - start_cpu_seconds)
    });
    let compute_rate = |first: usize, last: usize| {
        (samples[last].1 - samples[first].1) / (samples[last].0 - samples[first].0).as_secs_f64()
    };
    let (rate, first, last) = (compute_rate(0, SAMPLE_COUNT), &samples[0], &samples[SAMPLE_COUNT]);
    let rates: Vec<_> = (0..SAMPLE_COUNT).map(|index| compute_rate(index, index + 1)).collect();
    let shares: Vec<_> = last.2.iter().zip(&first.2).map(|(last, first)| last - first).collect();
    let error = expected.map(|expected| format!("{:+.2}%", (rate / expected as f64 - 1.0) * 100.0));
    println!(
        "| {} | {} | {:.1} | {} | {} | {} | {:.2} |",
        case.name,
        case.peer_count,
        rate / 1e6,
        error.unwrap_or_default(),
        compute_spread(&rates),
        compute_spread(&shares),
        cpu_seconds / ((last.1 - first.1) / 1e9),
    );
}

fn measure_latency() {
    let fixture = Fixture::new(create_plan(ProtocolKind::Native, BLOCK_COUNT, 100));
    let plain_peer = fixture.start_honest_peer(Duration::ZERO);
    for latency in [2, 20].map(Duration::from_millis) {
        let (peer, relay) =
            (fixture.start_honest_peer(latency), fixture.start_relay(plain_peer.address, latency));
        for (name, address) in [("peer", peer.address), ("relay", relay.address)] {
            let start = Instant::now();
            let mut client = Client::connect(fixture.branch(), address);
            let handshake_time = start.elapsed();
            (1..=50).for_each(|height| drop(client.fetch_body(height).unwrap()));
            let round_trip = (start.elapsed() - handshake_time) / 50;
            println!(
                "{name} at {latency:?}: handshake {handshake_time:.1?}, mean round trip {round_trip:.1?}"
            );
        }
    }
}

fn measure_idle_peers() {
    let fixture = Fixture::new(create_plan(ProtocolKind::Native, BLOCK_COUNT, 1_000_000));
    let peers: Vec<_> = (0..500).map(|_| fixture.start_honest_peer(Duration::ZERO)).collect();
    let mut clients: Vec<_> =
        peers.iter().map(|peer| Client::connect(fixture.branch(), peer.address)).collect();
    clients.iter_mut().for_each(|client| drop(client.fetch_body(1).unwrap()));
    let start_cpu_seconds = read_cpu_seconds(&peers);
    std::thread::sleep(Duration::from_secs(2));
    let core_count = (read_cpu_seconds(&peers) - start_cpu_seconds) / 2.0;
    let read_kibibytes = |peer| -> u64 {
        let text = read_process_file(peer, "smaps_rollup");
        text.split_whitespace().skip_while(|word| *word != "Pss:").nth(1).unwrap().parse().unwrap()
    };
    let mebibytes = peers.iter().map(read_kibibytes).sum::<u64>() / 1024;
    println!("500 idle peers: {core_count:.2} cores, {mebibytes} MiB of proportional set size");
}

fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let is_selected = |name: &str| filter.as_ref().is_none_or(|filter| name.contains(filter));
    println!("| Case | Peers | MB/s | Error | Rate per 100 ms | Share per peer | CPU s per GB |");
    println!("| --- | --- | --- | --- | --- | --- | --- |");
    list_cases().into_iter().filter(|case| is_selected(case.name)).for_each(measure_throughput);
    if is_selected("latency") {
        measure_latency();
    }
    if is_selected("idle") {
        measure_idle_peers();
    }
}

//! A fluid network model that advances in fixed steps.
//!
//! Bytes pass the sender's congestion window and uplink, the link between the two sites, and the
//! queue in front of the receiver's downlink. In each step every link divides its capacity, and
//! every queue its free space, max-min fairly between the flows that have data. A full queue slows
//! its senders instead of dropping bytes, and delays every frame to its host.

mod congestion;
mod flow;
mod frame;
mod link;
mod port;
#[cfg(test)]
mod tests;
mod transfer;

use std::time::Duration;

use chainsync_testbed::report::TrafficSample;
use rustc_hash::FxHashMap;
use slab::Slab;

use self::flow::Flow;
pub(crate) use self::frame::{Content, Frame};
use self::link::{Link, Queue};
pub(crate) use self::port::{ConnectionId, Input, Port, Socket};
use self::port::{MIN_SEND_BUFFER, Output};

/// Index of a host in the simulation.
pub type HostId = usize;

/// A connection that is cut off or not read for this long is closed, as by the daemon.
const DEAD_CONNECTION_TIMEOUT: Duration = Duration::from_secs(15);
const TIMEOUT_SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// The default of [`Attachment::queue_time`].
const QUEUE_TIME: Duration = Duration::from_millis(50);
/// One-way trips: the request, the offer, the TCP handshake, the join and the confirmation.
const SUBFLOW_HANDSHAKE_TRIP_COUNT: u32 = 7;

/// A host's site, and the link from it to each other site.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Site {
    /// Counts from 0.
    pub index: usize,
    /// Added to the round trip to a host of another site, in place of `mesh_round_trip`.
    pub round_trip: Duration,
    /// What all hosts of the site send to one other site together.
    pub bytes_per_second: f64,
}

impl Site {
    /// The site of every host in a network without sites.
    pub const ONLY: Self = Self { index: 0, round_trip: Duration::ZERO, bytes_per_second: 0.0 };
}

/// How a host is attached to the network.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Attachment {
    /// Bytes per second that all its connections send together.
    pub uplink: f64,
    /// Bytes per second that all its connections receive together.
    pub downlink: f64,
    /// The queue in front of its downlink holds this much of that link's time.
    pub queue_time: Duration,
    /// Its part of the round trip of each of its connections.
    pub round_trip: Duration,
    /// Added to the round trip between two hosts that both have a value.
    pub mesh_round_trip: Option<Duration>,
    /// Most bytes that each of its connections carries per round trip, in each direction.
    pub max_window: f64,
    /// Where it is.
    pub site: Site,
}

impl Attachment {
    /// Returns a host with `bytes_per_second` in each direction, and `round_trip` to any node.
    pub fn new(bytes_per_second: f64, round_trip: Duration) -> Self {
        Self {
            uplink: bytes_per_second,
            downlink: bytes_per_second,
            queue_time: QUEUE_TIME,
            round_trip,
            mesh_round_trip: None,
            max_window: f64::INFINITY,
            site: Site::ONLY,
        }
    }
}

/// The bytes that have passed a downlink.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    pub header_bytes: f64,
    pub body_bytes: f64,
    /// Also counts messages, padding, and what a reset has discarded.
    pub total_bytes: f64,
}

#[derive(Debug)]
struct Interface {
    uplink: Link,
    downlink: Link,
    queue: Queue,
    attachment: Attachment,
    /// Hosts in different partitions cannot reach each other.
    partition: usize,
    is_paused: bool,
    sent_body_bytes: f64,
    sent_header_bytes: f64,
    received: Traffic,
}

impl Interface {
    fn compute_queue_delay(&self) -> Duration {
        let seconds = self.queue.length() / self.downlink.bytes_per_second;
        // A queue exceeds its limit for a while after the rate falls.
        Duration::try_from_secs_f64(seconds).unwrap_or_default().min(self.attachment.queue_time)
    }
}

#[derive(Debug)]
struct Connection {
    /// From the dialer, and to it.
    flows: [usize; 2],
    is_reset: bool,
    blocked_since: Option<Duration>,
}

/// All links and connections.
#[derive(Debug)]
pub(crate) struct Network {
    step: Duration,
    interfaces: Vec<Interface>,
    /// From site `a` to site `b` at `a * site_count + b`.
    site_links: Vec<Link>,
    site_count: usize,
    /// The totals of the hosts that are nodes.
    traffic: TrafficSample,
    flows: Slab<Flow>,
    connections: FxHashMap<ConnectionId, Connection>,
    is_idle: bool,
    next_timeout_scan: Duration,
    demands: Vec<f64>,
}

impl Network {
    pub(crate) fn new(step: Duration, attachments: impl IntoIterator<Item = Attachment>) -> Self {
        let create_interface = |attachment: Attachment| Interface {
            uplink: Link::new(attachment.uplink, step),
            downlink: Link::new(attachment.downlink, step),
            queue: Queue::default(),
            attachment,
            partition: 0,
            is_paused: false,
            sent_body_bytes: 0.0,
            sent_header_bytes: 0.0,
            received: Traffic::default(),
        };
        let interfaces: Vec<_> = attachments.into_iter().map(create_interface).collect();
        let sites = || interfaces.iter().map(|interface| interface.attachment.site);
        let site_count = sites().map(|site| site.index + 1).max().unwrap_or(1);
        let create_site_link = |index: usize| {
            let source = sites().find(|site| site.index == index / site_count);
            Link::new(source.map_or(0.0, |site| site.bytes_per_second), step)
        };
        Self {
            step,
            site_links: (0..site_count * site_count).map(create_site_link).collect(),
            site_count,
            traffic: TrafficSample {
                cross_site_bytes: vec![0; site_count],
                local_source_bytes: vec![0; site_count],
                ..TrafficSample::default()
            },
            interfaces,
            flows: Slab::new(),
            connections: FxHashMap::default(),
            is_idle: true,
            next_timeout_scan: Duration::MAX,
            demands: Vec::new(),
        }
    }

    pub(crate) fn set_uplink(&mut self, host: HostId, bytes_per_second: f64) {
        self.interfaces[host].uplink.bytes_per_second = bytes_per_second;
    }

    pub(crate) fn set_downlink(&mut self, host: HostId, bytes_per_second: f64) {
        let downlink = &mut self.interfaces[host].downlink;
        downlink.bytes_per_second = bytes_per_second;
        downlink.fair_share = bytes_per_second * self.step.as_secs_f64();
    }

    /// Moves `host` to `partition`; every host starts in partition 0.
    pub(crate) fn set_partition(&mut self, host: HostId, partition: usize) {
        self.interfaces[host].partition = partition;
        (self.is_idle, self.next_timeout_scan) = (false, Duration::ZERO);
    }

    /// A paused host neither sends nor reads.
    pub(crate) fn set_paused(&mut self, host: HostId, is_paused: bool) {
        self.interfaces[host].is_paused = is_paused;
        (self.is_idle, self.next_timeout_scan) = (false, Duration::ZERO);
    }

    fn is_reachable(&self, source: HostId, target: HostId) -> bool {
        is_reachable(&self.interfaces, source, target)
    }

    /// Bytes of body payloads from `host` that have arrived.
    pub(crate) fn get_sent_body_bytes(&self, host: HostId) -> u64 {
        self.interfaces[host].sent_body_bytes.round() as u64
    }

    pub(crate) fn get_sent_header_bytes(&self, host: HostId) -> u64 {
        self.interfaces[host].sent_header_bytes.round() as u64
    }

    pub(crate) fn get_received_traffic(&self, host: HostId) -> Traffic {
        self.interfaces[host].received
    }

    pub(crate) fn traffic(&self) -> &TrafficSample {
        &self.traffic
    }

    /// The next time at which [`Network::advance`] has work; zero while data is moving.
    pub(crate) fn next_deadline(&self) -> Duration {
        if self.is_idle { self.next_timeout_scan } else { Duration::ZERO }
    }

    /// Carries out what the hosts asked for in the step that ended at `now`.
    pub(crate) fn apply_outputs(&mut self, now: Duration, ports: &mut [Port]) {
        for host in 0..ports.len() {
            let mut outputs = std::mem::take(&mut ports[host].outputs);
            for (id, output) in outputs.drain(..) {
                self.apply_output(now, host, id, output, ports);
            }
            ports[host].outputs = outputs;
        }
    }

    fn apply_output(
        &mut self,
        now: Duration,
        host: HostId,
        id: ConnectionId,
        output: Output,
        ports: &mut [Port],
    ) {
        if let Output::Connect { target, .. } = output {
            self.create_connection(now, id, host, target);
        }
        let Some(connection) = self.connections.get_mut(&id).filter(|entry| !entry.is_reset) else {
            return;
        };
        let [mut outgoing, mut incoming] = connection.flows;
        if self.flows[outgoing].source != host {
            std::mem::swap(&mut outgoing, &mut incoming);
        }
        match output {
            Output::Connect { protocol, .. } => {
                self.send(now, outgoing, Frame::Open { source: host, protocol }, ports)
            }
            Output::Send(frame) => self.send(now, outgoing, frame, ports),
            Output::LimitRate { bytes_per_second } => {
                self.flows[outgoing].rate_limit = bytes_per_second;
            }
            Output::SetReading(is_reading) => {
                self.flows[incoming].is_target_reading = is_reading;
                self.is_idle &= !is_reading;
                self.next_timeout_scan = self.next_timeout_scan.min(now + TIMEOUT_SCAN_INTERVAL);
            }
            Output::SetSubflowCount(count) => {
                let flow = &mut self.flows[incoming];
                let ready_at = now + SUBFLOW_HANDSHAKE_TRIP_COUNT * flow.latency;
                flow.window.set_connection_count(count.max(1).into(), ready_at);
            }
            Output::Reset => {
                connection.is_reset = true;
                self.discard_data(incoming);
                self.discard_data(outgoing);
                self.flows[outgoing].is_target_reading = true;
                self.flows[outgoing].rate_limit = f64::INFINITY;
                self.send(now, outgoing, Frame::Close, ports);
            }
        }
    }

    fn create_connection(&mut self, now: Duration, id: ConnectionId, from: HostId, to: HostId) {
        let [dialer, listener] = [from, to].map(|host| self.interfaces[host].attachment);
        let mesh = dialer.mesh_round_trip.zip(listener.mesh_round_trip).map(|(a, b)| a.max(b));
        self.traffic.dial_count += u64::from(dialer.mesh_round_trip.is_some());
        let is_cross_site = dialer.site.index != listener.site.index;
        let path = if is_cross_site { dialer.site.round_trip } else { mesh.unwrap_or_default() };
        let round_trip = dialer.round_trip + listener.round_trip + path;
        let max_window = dialer.max_window.min(listener.max_window);
        let flows = [(from, to), (to, from)].map(|(source, target)| {
            let [source_site, target_site] =
                [source, target].map(|host| self.interfaces[host].attachment.site.index);
            let mut flow =
                Flow::new(id, (source, target), round_trip / 2, now + round_trip, max_window);
            flow.site_link = is_cross_site.then_some(source_site * self.site_count + target_site);
            self.flows.insert(flow)
        });
        self.connections.insert(id, Connection { flows, is_reset: false, blocked_since: None });
        if !self.is_reachable(from, to) {
            self.next_timeout_scan = self.next_timeout_scan.min(now + TIMEOUT_SCAN_INTERVAL);
        }
    }

    fn remove_connection(&mut self, id: ConnectionId) {
        for index in self.connections.remove(&id).into_iter().flat_map(|entry| entry.flows) {
            self.discard_data(index);
            self.deactivate_flow(index);
            self.flows.remove(index);
        }
    }

    fn discard_data(&mut self, index: usize) {
        let flow = &mut self.flows[index];
        flow.discard_queue();
        self.interfaces[flow.target].queue.detach_flow(index);
    }

    fn deactivate_flow(&mut self, index: usize) {
        let flow = &mut self.flows[index];
        if std::mem::take(&mut flow.is_active) {
            self.interfaces[flow.source].uplink.flows.retain(|other| *other != index);
            self.interfaces[flow.target].downlink.flows.retain(|other| *other != index);
            if let Some(link) = flow.site_link {
                self.site_links[link].flows.retain(|other| *other != index);
            }
        }
    }

    fn send(&mut self, now: Duration, index: usize, frame: Frame, ports: &mut [Port]) {
        let flow = &mut self.flows[index];
        // An empty payload in the queue would wait for later bytes to move it.
        let is_bulk = matches!(frame, Frame::Payload { length: 1.., .. } | Frame::Padding { .. });
        if !is_bulk && flow.is_empty() && !is_blocked(&self.interfaces, flow) {
            let length = frame.compute_wire_length() as f64;
            self.interfaces[flow.source].uplink.debt += length;
            self.interfaces[flow.target].downlink.debt += length;
            self.interfaces[flow.target].received.total_bytes += length;
            let (is_close, id) = (matches!(frame, Frame::Close), flow.connection);
            let departure = now + self.interfaces[flow.target].compute_queue_delay();
            flow.deliver_directly(departure, frame, &mut ports[flow.target]);
            flow.notify_writable(now, 0.0, &mut ports[flow.source]);
            if is_close {
                self.remove_connection(id);
            }
            return;
        }
        flow.push(frame);
        self.is_idle = false;
        if !std::mem::replace(&mut flow.is_active, true) {
            self.interfaces[flow.source].uplink.flows.push(index);
            self.interfaces[flow.target].downlink.flows.push(index);
            if let Some(link) = flow.site_link {
                self.site_links[link].flows.push(index);
            }
        }
    }

    /// Transfers data during the step that ends at `now`.
    pub(crate) fn advance(&mut self, now: Duration, ports: &mut [Port]) {
        if now >= self.next_timeout_scan {
            self.close_dead_connections(now, ports);
        }
        if std::mem::replace(&mut self.is_idle, true) {
            return;
        }
        ports.iter_mut().for_each(|port| self.advance_uplink(now, port));
        (0..self.site_links.len()).for_each(|link| self.advance_site_link(link));
        ports.iter_mut().for_each(|port| self.advance_downlink(now, port));
    }

    fn close_dead_connections(&mut self, now: Duration, ports: &mut [Port]) {
        self.next_timeout_scan = Duration::MAX;
        let mut dead = Vec::new();
        for (id, connection) in &mut self.connections {
            let flow = &self.flows[connection.flows[0]];
            let flows = connection.flows.iter().map(|index| &self.flows[*index]);
            let mut unread = flows.filter(|flow| !flow.is_target_reading).peekable();
            if unread.peek().is_some() {
                self.next_timeout_scan = now + TIMEOUT_SCAN_INTERVAL;
            }
            if is_reachable(&self.interfaces, flow.source, flow.target)
                && unread.all(|flow| flow.count_unsent_bytes() < MIN_SEND_BUFFER as f64)
            {
                connection.blocked_since = None;
            } else if now >= *connection.blocked_since.get_or_insert(now) + DEAD_CONNECTION_TIMEOUT
            {
                dead.push((*id, flow.source, flow.target, flow.latency));
            } else {
                self.next_timeout_scan = now + TIMEOUT_SCAN_INTERVAL;
            }
        }
        dead.sort_unstable();
        for (id, source, target, latency) in dead {
            self.remove_connection(id);
            for host in [source, target] {
                ports[host].inputs.push(now + latency, (id, Input::Frame(Frame::Close)));
            }
        }
    }
}

fn is_reachable(interfaces: &[Interface], source: HostId, target: HostId) -> bool {
    let (source, target) = (&interfaces[source], &interfaces[target]);
    source.partition == target.partition && !source.is_paused && !target.is_paused
}

fn is_blocked(interfaces: &[Interface], flow: &Flow) -> bool {
    !flow.is_target_reading || !is_reachable(interfaces, flow.source, flow.target)
}

//! A fluid network model that advances in fixed steps.
//!
//! In each step every uplink, then every downlink, divides its capacity max-min fairly between
//! the flows that have data. A flow may have only one fair share of its downlink between the two,
//! so a full downlink slows its senders and frees their uplinks for other flows.

mod flow;
mod frame;
mod port;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;

use self::flow::Flow;
pub(crate) use self::frame::{Content, Frame};
pub(crate) use self::port::{ConnectionId, Input, Port, Socket};
use self::port::{MIN_SEND_BUFFER, Output};

/// Index of a host in the simulation.
pub type HostId = usize;

/// A connection that is cut off or not read for this long is closed, as by the daemon.
const DEAD_CONNECTION_TIMEOUT: Duration = Duration::from_secs(15);
const TIMEOUT_SCAN_INTERVAL: Duration = Duration::from_millis(500);

/// One direction of a host's attachment.
#[derive(Debug)]
struct Link {
    bytes_per_second: f64,
    /// The most bytes that one flow could get in the last step.
    fair_share: f64,
    /// Bytes of small frames that bypassed the link and still count against it.
    debt: f64,
    flows: Vec<usize>,
}

impl Link {
    fn new(bytes_per_second: f64) -> Self {
        Self { bytes_per_second, fair_share: 0.0, debt: 0.0, flows: Vec::new() }
    }

    /// Sets `fair_share` so that `demands`, each capped by it, fill the link for one step.
    fn divide_capacity(&mut self, step_seconds: f64, demands: &[f64]) {
        let payment = self.debt.min(self.bytes_per_second * step_seconds / 2.0);
        self.debt -= payment;
        let capacity = self.bytes_per_second * step_seconds - payment;
        let (mut share, mut last_count) = (0.0, usize::MAX);
        self.fair_share = loop {
            let satisfied: f64 = demands.iter().filter(|demand| **demand <= share).sum();
            let count = demands.iter().filter(|demand| **demand > share).count();
            if count == 0 {
                break capacity - satisfied + demands.iter().copied().fold(0.0, f64::max);
            }
            if count >= last_count {
                break share;
            }
            (share, last_count) = ((capacity - satisfied) / count as f64, count);
        };
    }
}

/// How a host is attached to the network.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Attachment {
    /// Bytes per second that all its connections send together.
    pub uplink: f64,
    /// Bytes per second that all its connections receive together.
    pub downlink: f64,
    /// Its part of the round trip of each of its connections.
    pub round_trip: Duration,
    /// Added to the round trip between two hosts that both have a value.
    pub mesh_round_trip: Option<Duration>,
}

impl Attachment {
    /// Returns a host with `bytes_per_second` in each direction, and `round_trip` to any node.
    pub fn new(bytes_per_second: f64, round_trip: Duration) -> Self {
        Self {
            uplink: bytes_per_second,
            downlink: bytes_per_second,
            round_trip,
            mesh_round_trip: None,
        }
    }
}

#[derive(Debug)]
struct Interface {
    uplink: Link,
    downlink: Link,
    attachment: Attachment,
    /// Hosts in different partitions cannot reach each other.
    partition: usize,
    is_paused: bool,
    sent_body_bytes: u64,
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
    flows: Slab<Flow>,
    connections: FxHashMap<ConnectionId, Connection>,
    is_idle: bool,
    next_timeout_scan: Duration,
    demands: Vec<f64>,
}

impl Network {
    pub(crate) fn new(step: Duration, attachments: impl IntoIterator<Item = Attachment>) -> Self {
        let create_interface = |attachment: Attachment| {
            let mut downlink = Link::new(attachment.downlink);
            downlink.fair_share = attachment.downlink * step.as_secs_f64();
            let uplink = Link::new(attachment.uplink);
            Interface {
                uplink,
                downlink,
                attachment,
                partition: 0,
                is_paused: false,
                sent_body_bytes: 0,
            }
        };
        Self {
            step,
            interfaces: attachments.into_iter().map(create_interface).collect(),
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

    /// Bytes of whole body payloads from `host` that have arrived.
    pub(crate) fn get_sent_body_bytes(&self, host: HostId) -> u64 {
        self.interfaces[host].sent_body_bytes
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
        if let Output::Connect { target } = output {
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
            Output::Connect { .. } => self.send(now, outgoing, Frame::Open { source: host }, ports),
            Output::Send(frame) => self.send(now, outgoing, frame, ports),
            Output::LimitRate { bytes_per_second } => {
                self.flows[outgoing].rate_limit = bytes_per_second;
            }
            Output::StopReading => {
                self.flows[incoming].is_target_reading = false;
                self.next_timeout_scan = self.next_timeout_scan.min(now + TIMEOUT_SCAN_INTERVAL);
            }
            Output::Reset => {
                connection.is_reset = true;
                self.flows[incoming].discard_queue();
                self.flows[outgoing].discard_queue();
                self.flows[outgoing].is_target_reading = true;
                self.flows[outgoing].rate_limit = f64::INFINITY;
                self.send(now, outgoing, Frame::Close, ports);
            }
        }
    }

    fn create_connection(&mut self, now: Duration, id: ConnectionId, from: HostId, to: HostId) {
        let [dialer, listener] = [from, to].map(|host| self.interfaces[host].attachment);
        let mesh = dialer.mesh_round_trip.zip(listener.mesh_round_trip).map(|(a, b)| a.max(b));
        let round_trip = dialer.round_trip + listener.round_trip + mesh.unwrap_or_default();
        let flows = [(from, to), (to, from)]
            .map(|hosts| self.flows.insert(Flow::new(id, hosts, round_trip / 2, now + round_trip)));
        self.connections.insert(id, Connection { flows, is_reset: false, blocked_since: None });
        if !self.is_reachable(from, to) {
            self.next_timeout_scan = self.next_timeout_scan.min(now + TIMEOUT_SCAN_INTERVAL);
        }
    }

    fn remove_connection(&mut self, id: ConnectionId) {
        for index in self.connections.remove(&id).into_iter().flat_map(|entry| entry.flows) {
            self.deactivate_flow(index);
            self.flows.remove(index);
        }
    }

    fn deactivate_flow(&mut self, index: usize) {
        let flow = &mut self.flows[index];
        if std::mem::take(&mut flow.is_active) {
            self.interfaces[flow.source].uplink.flows.retain(|other| *other != index);
            self.interfaces[flow.target].downlink.flows.retain(|other| *other != index);
        }
    }

    fn send(&mut self, now: Duration, index: usize, frame: Frame, ports: &mut [Port]) {
        let flow = &mut self.flows[index];
        let is_bulk = matches!(frame, Frame::Payload { .. } | Frame::Padding { .. });
        if !is_bulk && flow.is_empty() && !is_blocked(&self.interfaces, flow) {
            let length = frame.compute_wire_length() as f64;
            self.interfaces[flow.source].uplink.debt += length;
            self.interfaces[flow.target].downlink.debt += length;
            let (is_close, id) = (matches!(frame, Frame::Close), flow.connection);
            flow.deliver_directly(now, frame, &mut ports[flow.target]);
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
        ports.iter_mut().for_each(|port| self.advance_downlink(now, port));
    }

    fn advance_uplink(&mut self, now: Duration, port: &mut Port) {
        let host = port.host();
        if self.interfaces[host].uplink.flows.is_empty() {
            self.interfaces[host].uplink.debt = 0.0;
            return;
        }
        let step_seconds = self.step.as_secs_f64();
        self.demands.clear();
        for index in &self.interfaces[host].uplink.flows {
            let flow = &self.flows[*index];
            let is_moving = !is_blocked(&self.interfaces, flow);
            self.is_idle &= !is_moving;
            let window = self.interfaces[flow.target].downlink.fair_share;
            let room = (window - (flow.sent - flow.received)).max(0.0);
            let demand = flow.count_unsent_bytes().min(room).min(flow.rate_limit * step_seconds);
            self.demands.push(if is_moving { demand } else { 0.0 });
        }
        self.interfaces[host].uplink.divide_capacity(step_seconds, &self.demands);
        let uplink = &self.interfaces[host].uplink;
        for (index, demand) in uplink.flows.iter().zip(&self.demands) {
            let flow = &mut self.flows[*index];
            flow.sent += demand.min(uplink.fair_share);
            let downlink_share = self.interfaces[flow.target].downlink.fair_share;
            let share = uplink.fair_share.min(downlink_share).min(flow.rate_limit * step_seconds);
            flow.notify_writable(now, 1.5 * share, port);
        }
    }

    fn advance_downlink(&mut self, now: Duration, port: &mut Port) {
        let host = port.host();
        let step_seconds = self.step.as_secs_f64();
        let downlink = &mut self.interfaces[host].downlink;
        if downlink.flows.is_empty() {
            (downlink.debt, downlink.fair_share) = (0.0, downlink.bytes_per_second * step_seconds);
            return;
        }
        self.demands.clear();
        for index in &self.interfaces[host].downlink.flows {
            let flow = &self.flows[*index];
            let is_moving = !is_blocked(&self.interfaces, flow);
            self.demands.push(if is_moving { (flow.sent - flow.received).max(0.0) } else { 0.0 });
        }
        self.interfaces[host].downlink.divide_capacity(step_seconds, &self.demands);
        let fair_share = self.interfaces[host].downlink.fair_share;
        let (mut drained, mut closed) = (Vec::new(), Vec::new());
        for (position, demand) in self.demands.iter().enumerate() {
            let index = self.interfaces[host].downlink.flows[position];
            let flow = &mut self.flows[index];
            if is_blocked(&self.interfaces, flow) {
                continue;
            }
            let source = &mut self.interfaces[flow.source];
            let rate =
                (fair_share.min(source.uplink.fair_share) / step_seconds).min(flow.rate_limit);
            let interval = (now.saturating_sub(self.step), now);
            let receipt = flow.receive(demand.min(fair_share), rate, interval, port);
            source.sent_body_bytes += receipt.body_bytes;
            if receipt.is_closed {
                closed.push(flow.connection);
            } else if flow.is_empty() {
                drained.push(index);
            }
        }
        drained.into_iter().for_each(|index| self.deactivate_flow(index));
        closed.into_iter().for_each(|id| self.remove_connection(id));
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

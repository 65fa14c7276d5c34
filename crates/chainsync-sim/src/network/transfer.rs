//! Moves the bytes of one step through each kind of link.

use std::time::Duration;

use super::flow::Flow;
use super::{Attachment, HostId, Network, Port, is_blocked};

impl Network {
    /// Returns the most bytes that the links after the uplink took from one flow in the last step.
    fn get_downstream_share(&self, flow: &Flow) -> f64 {
        let site_share = flow.site_link.map_or(f64::MAX, |link| self.site_links[link].fair_share);
        site_share.min(self.interfaces[flow.target].downlink.fair_share)
    }

    /// A flow may have only one share between the uplink and the queue, so that a full link further
    /// on frees the uplink for other flows.
    pub(super) fn advance_uplink(&mut self, now: Duration, port: &mut Port) {
        let (host, step_seconds) = (port.host(), self.step.as_secs_f64());
        if self.interfaces[host].uplink.flows.is_empty() {
            return self.interfaces[host].uplink.skip_step(step_seconds);
        }
        self.demands.clear();
        for index in &self.interfaces[host].uplink.flows {
            let share = self.get_downstream_share(&self.flows[*index]);
            let flow = &mut self.flows[*index];
            let is_moving = !is_blocked(&self.interfaces, flow);
            self.is_idle &= !is_moving;
            let round_trip = 2 * flow.latency + self.interfaces[flow.target].compute_queue_delay();
            let room = (share - (flow.sent - flow.queued)).max(0.0);
            let room = room.min(flow.window.open_step(now, self.step, round_trip));
            let demand = flow.count_unsent_bytes().min(room).min(flow.rate_limit * step_seconds);
            self.demands.push(if is_moving { demand } else { 0.0 });
        }
        let capacity = self.interfaces[host].uplink.take_capacity(step_seconds);
        self.interfaces[host].uplink.divide_capacity(capacity, &self.demands);
        let uplink = &self.interfaces[host].uplink;
        for (index, demand) in uplink.flows.iter().zip(&self.demands) {
            let share = self.get_downstream_share(&self.flows[*index]).min(uplink.fair_share);
            let flow = &mut self.flows[*index];
            let share = share.min(flow.rate_limit * step_seconds).min(flow.window.allowance());
            flow.sent += demand.min(uplink.fair_share);
            flow.window.close_step(demand.min(uplink.fair_share));
            if flow.site_link.is_none() {
                flow.forwarded = flow.sent;
            }
            flow.notify_writable(now, 1.5 * share, port);
        }
    }

    pub(super) fn advance_site_link(&mut self, link: usize) {
        let (link, step_seconds) = (&mut self.site_links[link], self.step.as_secs_f64());
        if link.flows.is_empty() {
            return link.skip_step(step_seconds);
        }
        let flows = link.flows.iter().map(|index| &self.flows[*index]);
        self.demands.clear();
        self.demands.extend(flows.map(|flow| (flow.sent - flow.forwarded).max(0.0)));
        let capacity = link.take_capacity(step_seconds);
        link.divide_capacity(capacity, &self.demands);
        for (index, demand) in link.flows.iter().zip(&self.demands) {
            self.flows[*index].forwarded += demand.min(link.fair_share);
        }
    }

    pub(super) fn advance_downlink(&mut self, now: Duration, port: &mut Port) {
        let (interface, step_seconds) =
            (&mut self.interfaces[port.host()], self.step.as_secs_f64());
        if interface.downlink.flows.is_empty() && interface.queue.is_empty() {
            return interface.downlink.skip_step(step_seconds);
        }
        let capacity = interface.downlink.take_capacity(step_seconds);
        self.fill_queue(port.host(), capacity);
        self.drain_queue(now, capacity, port);
    }

    /// Admits as many bytes as leave the queue full after `capacity` bytes have left it.
    fn fill_queue(&mut self, host: HostId, capacity: f64) {
        self.demands.clear();
        for index in &self.interfaces[host].downlink.flows {
            let flow = &self.flows[*index];
            let is_moving = !is_blocked(&self.interfaces, flow);
            self.demands.push(if is_moving {
                (flow.forwarded - flow.queued).max(0.0)
            } else {
                0.0
            });
        }
        let interface = &mut self.interfaces[host];
        let max_length =
            interface.downlink.bytes_per_second * interface.attachment.queue_time.as_secs_f64();
        let room = (capacity + max_length - interface.queue.length()).max(0.0);
        interface.downlink.divide_capacity(room, &self.demands);
        for (index, demand) in interface.downlink.flows.iter().zip(&self.demands) {
            let length = demand.min(interface.downlink.fair_share);
            self.flows[*index].queued += length;
            interface.queue.push(*index, length);
        }
    }

    fn drain_queue(&mut self, now: Duration, capacity: f64, port: &mut Port) {
        let (host, step_seconds) = (port.host(), self.step.as_secs_f64());
        let mut remaining = capacity;
        while let Some((index, length)) = self.interfaces[host].queue.pop(remaining) {
            let start = now.saturating_sub(self.step.mul_f64(remaining / capacity));
            remaining -= length;
            self.interfaces[host].received.total_bytes += length;
            let Some(index) = index else { continue };
            let flow = &mut self.flows[index];
            let share = capacity.min(self.interfaces[flow.source].uplink.fair_share);
            let rate = (share / step_seconds).min(flow.rate_limit);
            let receipt = flow.receive(length, rate, (start, now), port);
            self.interfaces[flow.source].sent_body_bytes += receipt.body_bytes;
            self.interfaces[flow.source].sent_header_bytes += receipt.header_bytes;
            self.interfaces[host].received.body_bytes += receipt.body_bytes;
            self.interfaces[host].received.header_bytes += receipt.header_bytes;
            // What a scripted peer downloads for itself is no import.
            let Attachment { site, mesh_round_trip, .. } = self.interfaces[host].attachment;
            let bytes = mesh_round_trip.map_or(0, |_| receipt.body_bytes.round() as u64);
            if flow.site_link.is_some() {
                self.traffic.cross_site_bytes[site.index] += bytes;
            } else if self.interfaces[flow.source].attachment.mesh_round_trip.is_none() {
                self.traffic.local_source_bytes[site.index] += bytes;
            }
            if receipt.is_closed {
                let id = flow.connection;
                self.remove_connection(id);
            } else if flow.is_empty() {
                self.deactivate_flow(index);
            }
        }
        self.is_idle &= self.interfaces[host].queue.is_empty();
    }
}

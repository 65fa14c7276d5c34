//! A link that flows share, and the queue in front of a downlink.

use std::collections::VecDeque;
use std::time::Duration;

/// One direction of a host's attachment, or of the path between two sites.
#[derive(Debug)]
pub(super) struct Link {
    pub bytes_per_second: f64,
    /// The most bytes that one flow could get in the last step.
    pub fair_share: f64,
    /// Bytes of small frames that bypassed the link and still count against it.
    pub debt: f64,
    pub flows: Vec<usize>,
}

impl Link {
    pub(super) fn new(bytes_per_second: f64, step: Duration) -> Self {
        let fair_share = bytes_per_second * step.as_secs_f64();
        Self { bytes_per_second, fair_share, debt: 0.0, flows: Vec::new() }
    }

    /// Passes a step in which no flow has data.
    pub(super) fn skip_step(&mut self, step_seconds: f64) {
        (self.debt, self.fair_share) = (0.0, self.bytes_per_second * step_seconds);
    }

    /// Returns the bytes that flows may send in this step.
    pub(super) fn take_capacity(&mut self, step_seconds: f64) -> f64 {
        let payment = self.debt.min(self.bytes_per_second * step_seconds / 2.0);
        self.debt -= payment;
        self.bytes_per_second * step_seconds - payment
    }

    /// Sets `fair_share` so that `demands`, each capped by it, sum to `capacity`.
    pub(super) fn divide_capacity(&mut self, capacity: f64, demands: &[f64]) {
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

/// A first-in, first-out queue of the bytes of several flows.
#[derive(Debug, Default)]
pub(super) struct Queue {
    /// The flow, unless it was reset, and the length.
    chunks: VecDeque<(Option<usize>, f64)>,
    length: f64,
}

impl Queue {
    pub(super) fn length(&self) -> f64 {
        self.length
    }

    pub(super) fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub(super) fn push(&mut self, flow: usize, length: f64) {
        if length > 0.0 {
            self.chunks.push_back((Some(flow), length));
            self.length += length;
        }
    }

    /// Removes the first chunk, or its first `max_length` bytes.
    pub(super) fn pop(&mut self, max_length: f64) -> Option<(Option<usize>, f64)> {
        let (flow, length) = self.chunks.front_mut().filter(|_| max_length > 0.0)?;
        let chunk = (*flow, length.min(max_length));
        *length -= chunk.1;
        self.chunks.pop_front_if(|(_, length)| *length <= 0.0);
        self.length = if self.chunks.is_empty() { 0.0 } else { (self.length - chunk.1).max(0.0) };
        Some(chunk)
    }

    /// The queued bytes of `flow` still take link time, but reach nobody.
    pub(super) fn detach_flow(&mut self, flow: usize) {
        self.chunks.iter_mut().for_each(|(owner, _)| *owner = owner.filter(|it| *it != flow));
    }
}

//! What limits a single TCP connection, apart from its links.

use anyhow::{Result, ensure};
use chainsync::units::ByteSize;
use serde::Deserialize;

/// Payload of one packet at an MTU of 1500.
const SEGMENT_LENGTH: f64 = 1448.0;

/// The `[tcp]` table. It applies to each connection of a node, in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TcpSettings {
    /// Most bytes per round trip that the socket buffers allow.
    pub window: Option<ByteSize>,
    /// The fraction of packets that is lost at random.
    pub loss: f64,
}

impl TcpSettings {
    pub(super) fn validate(&self) -> Result<()> {
        let Self { window, loss } = *self;
        ensure!((0.0..=0.1).contains(&loss), "tcp.loss is {loss}; set it from 0 to 0.1");
        if let Some(window) = window {
            let is_valid = window.0 as f64 >= SEGMENT_LENGTH;
            ensure!(is_valid, "tcp.window is {window}; set it to at least {SEGMENT_LENGTH}B");
        }
        Ok(())
    }

    /// Returns the most bytes that one connection carries per round trip, if that is limited.
    /// A sender that halves its window on each loss keeps `sqrt(1.5 / loss)` segments in flight.
    pub fn compute_max_window(&self) -> Option<u64> {
        let loss_window = (self.loss > 0.0).then(|| SEGMENT_LENGTH * (1.5 / self.loss).sqrt());
        let windows = [self.window.map(|size| size.0), loss_window.map(|length| length as u64)];
        windows.into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lower_of_buffer_and_loss_limits_applies() {
        let compute = |window: Option<u64>, loss| {
            TcpSettings { window: window.map(ByteSize), loss }.compute_max_window()
        };
        assert_eq!(compute(None, 0.0), None);
        assert_eq!(compute(Some(3_000_000), 0.0), Some(3_000_000));
        assert_eq!(compute(Some(3_000_000), 0.001), Some(56_080));
        assert!(TcpSettings { window: None, loss: f64::NAN }.validate().is_err());
        assert!(TcpSettings { window: Some(ByteSize(0)), loss: 0.0 }.validate().is_err());
    }
}

//! Divides a lone node's time beyond the bound by what its downlink carried meanwhile.

use std::fmt;

use serde::Serialize;

use super::Finish;
use crate::network::Traffic;

/// Bytes are converted to seconds at the rate of the bound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LostTime {
    /// Headers beyond one copy of the honest chain.
    pub header_seconds: f64,
    /// Bodies and parts of them, beyond one copy of the committed ones.
    pub body_seconds: f64,
    /// All other traffic.
    pub other_seconds: f64,
    /// The remainder.
    pub idle_seconds: f64,
}

impl LostTime {
    /// The bound of `finish` is that for `header_bytes` and `body_bytes`.
    pub(super) fn compute(
        finish: &Finish,
        traffic: Traffic,
        (header_bytes, body_bytes): (f64, f64),
    ) -> Self {
        let rate = (header_bytes + body_bytes) / finish.limit;
        Self {
            header_seconds: (traffic.header_bytes - header_bytes) / rate,
            body_seconds: (traffic.body_bytes - body_bytes) / rate,
            other_seconds: (traffic.total_bytes - traffic.header_bytes - traffic.body_bytes) / rate,
            idle_seconds: finish.seconds - traffic.total_bytes / rate,
        }
    }
}

impl fmt::Display for LostTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { header_seconds, body_seconds, other_seconds, idle_seconds } = self;
        write!(
            formatter,
            "extra headers {header_seconds:.2} s, extra bodies {body_seconds:.2} s, \
             other traffic {other_seconds:.2} s, idle {idle_seconds:.2} s"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_sum_to_the_time_beyond_the_bound() {
        let finish = Finish { node: 0, start: 0.0, seconds: 20.0, limit: 10.0, tight_limit: 10.0 };
        let traffic = Traffic { header_bytes: 200.0, body_bytes: 1100.0, total_bytes: 1600.0 };
        let expected =
            "extra headers 1.00 s, extra bodies 2.00 s, other traffic 3.00 s, idle 4.00 s";
        assert_eq!(LostTime::compute(&finish, traffic, (100.0, 900.0)).to_string(), expected);
    }
}

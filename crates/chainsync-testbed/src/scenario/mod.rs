//! Scenario files and their seeded expansion. Nothing here needs a process or a clock.

mod conditions;
mod format;
mod limit;
mod plan;
mod protocol;
mod supply;
mod tcp;
#[cfg(test)]
pub(crate) mod tests;
mod timeline;
mod validation;

pub use conditions::{Conditions, HostCondition, Rate};
pub use format::{
    Action, Event, Latency, NODE_TARGET, NodeSettings, Outcome, PeerGroup, Scenario, SiteSettings,
    format_site_name,
};
pub use plan::{Host, Plan, PlannedNode, PlannedPeer};
pub use tcp::TcpSettings;
pub use timeline::{Step, Timeline};
pub use validation::MAX_HOST_COUNT;

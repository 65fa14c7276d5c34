//! Chain generator, scripted peers and scenario runner for chainsync.

pub mod behavior;
pub mod chain;
pub mod check;
pub mod commands;
pub mod litecoind;
pub mod peer;
pub mod report;
pub mod run;
pub mod scenario;
pub mod shaping;

/// The fleet key of every test fleet.
pub const FLEET_KEY: chainsync_core::FleetKey = chainsync_core::FleetKey([0x5a; 32]);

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

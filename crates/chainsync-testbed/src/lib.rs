//! Chain generator, scripted peers and scenario runner for chainsync.

pub mod behavior;
pub mod chain;
pub mod commands;
pub mod peer;
pub mod shaping;

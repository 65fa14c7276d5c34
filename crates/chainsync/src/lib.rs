//! Syncs a blockchain node from untrusted peers within a memory budget.

pub mod api;
pub mod config;
pub mod toml_file;
pub mod units;

pub use toml_file::read_toml_file;

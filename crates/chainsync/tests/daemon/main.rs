//! Tests of the `chainsync` binary, as an operator uses it.

mod api;
mod config;
mod descriptors;
mod engine_protocol;
mod fixture;
mod fleet_key;
mod monitoring;
mod offline;
mod process;
mod python_engine;
mod recovery;
mod run;
mod secrets;
mod signers;
mod sites;
mod status;
mod store_format;
mod thread_moves;

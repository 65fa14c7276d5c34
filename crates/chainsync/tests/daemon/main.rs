//! Tests of the `chainsync` binary, as an operator uses it.

mod anchor_export;
mod api;
mod api_connections;
mod command_results;
mod config;
mod descriptors;
mod embedded_api;
mod engine_protocol;
mod fixture;
mod fleet_key;
mod monitoring;
mod offline;
mod process;
mod process_limits;
mod python_engine;
mod python_indexer;
mod quorum_settings;
mod recovery;
mod reload_report;
mod run;
mod secrets;
mod signers;
mod sites;
mod status;
mod store_format;
mod thread_moves;

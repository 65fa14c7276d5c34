//! Drives the coordinator against peers whose every reply a test chooses.

mod chain;
mod chain_records;
mod claims;
mod confirmations;
mod contests;
mod corruption;
mod fuzz;
mod harness;
mod headers;
mod holds;
mod inbound;
mod majority;
mod mirrors;
mod outages;
mod progress;
mod release;
mod reload;
mod resources;
mod signers;
mod slot_turns;
mod storage;
mod validation;

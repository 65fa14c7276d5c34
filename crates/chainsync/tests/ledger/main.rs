//! Compares the ledger with the sequential one in `reference`.

mod crash_recorder;
mod damage;
mod execution;
mod fixture;
mod network;
mod node_power_cuts;
mod power_cuts;
mod reference;
mod snapshots;

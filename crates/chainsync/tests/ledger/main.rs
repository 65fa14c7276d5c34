//! Compares the ledger with the sequential one in `reference`.

mod crash_recorder;
mod damage;
mod execution;
mod fault_injector;
mod fixture;
mod network;
mod node_power_cuts;
mod power_cuts;
mod reference;
mod replaced_directory;
mod snapshots;

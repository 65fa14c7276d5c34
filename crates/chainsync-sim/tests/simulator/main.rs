//! Runs the coordinator in the simulator: fixed chaos seeds, scenarios and public failures.

mod chaos;
mod fixture;
mod local_faults;
mod lying_peers;
mod resources;
mod scenarios;
mod stalls;

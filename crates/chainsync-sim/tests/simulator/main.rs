//! Runs the coordinator in the simulator: chaos sweeps, scenarios and public failures.

mod chaos;
mod commits;
mod contests;
mod discarded_headers;
mod executor;
mod fixture;
mod fleet;
mod full_link;
mod header_sync;
mod late_bodies;
mod local_faults;
mod lying_peers;
mod pieces;
mod proofs;
mod release;
mod resources;
mod restarts;
mod rotation;
mod scenarios;
mod search;
mod shared_proofs;
mod slow_clock;
mod stalls;
mod states;
mod subflows;
mod waste;

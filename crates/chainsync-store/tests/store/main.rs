//! Tests of the store through its public interface.

mod bodies;
mod concurrency;
mod corruption;
mod damage;
mod faults;
mod fixtures;
mod full_disk;
mod headers;
mod opening;
mod pruning;
mod workload;

//! Tests of the store through its public interface.

mod ancestor_index;
mod bodies;
mod chain_records;
mod concurrency;
mod corruption;
mod damage;
mod faults;
mod fixtures;
mod fork_model;
mod full_disk;
mod hash_index;
mod header_queue;
mod headers;
mod invalid_blocks;
mod opening;
mod pruning;
mod saved_spools;
mod segment_directories;
mod segment_disks;
mod signer_record;
mod workload;

//! Durable header and block storage. `docs/contributing/store.md` specifies the format.
//!
//! A [`Store`] is shared by four kinds of caller:
//!
//! - the coordinator thread uses [`chainsync_core::Storage`] and [`Store::publish_run`];
//! - writer threads call [`Store::write_run`];
//! - one committer thread calls [`Store::commit`];
//! - readers call [`Store::read_main_headers`], [`Store::find_heights`],
//!   [`Store::locate_bodies`] and [`Store::read_bodies`].
//!
//! After a failed write or sync the store is poisoned: reads still work and every mutation fails.
//! [`Store::reopen`] returns its successor.

mod aligned_buffer;
mod ancestor_index;
mod body_checksums;
mod body_index;
mod checksum;
mod commit;
mod commit_record;
mod directory;
mod disk_rate;
mod error;
mod format_1;
pub mod fs;
mod hash_column;
mod hash_index;
mod header_links;
mod header_log;
mod header_queue;
mod headers;
mod io_fault;
mod maintenance;
mod options;
mod overflow_file;
mod pinned_directory;
mod read_plan;
mod recovery;
mod replaced_file;
mod segments;
mod spool_list;
mod spools;
mod store;
mod write_gate;

pub use aligned_buffer::{ALIGNMENT, AlignedBuffer};
pub use body_checksums::BodyChecksum;
pub use body_index::{BodyLocation, RunEntries};
pub use commit_record::FORMAT_VERSION;
pub use disk_rate::measure_direct_write_rate;
pub use error::OpenError;
pub use hash_index::{HashIndex, HashLookup};
pub use headers::FoundHeights;
pub use io_fault::{DamageDetector, IoFault, is_disk_full, is_media_error};
pub use options::{Access, Genesis, Options, QueueBudget};
pub use pinned_directory::PinnedDirectory;
pub use read_plan::ReadPlan;
pub use segments::{Extent, RunData};
pub use store::Store;

#[cfg(test)]
mod decoder_tests;

//! Tests of the library: real nodes and mock peers in one process, on loopback.

mod addresses;
mod backfill;
mod block_stream;
mod bottleneck;
mod compression;
mod damage;
mod discovery;
mod disk_faults;
mod execution;
mod fixture;
mod follower;
mod hold;
mod hostile;
mod long_headers;
mod mock;
mod old_headers;
mod overlay;
mod parallel_stage;
mod pieces;
mod serving;
mod storage;
mod sync;
mod unconfirmed;

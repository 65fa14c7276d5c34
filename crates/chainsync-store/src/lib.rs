//! Durable header and block storage for chainsync.

//! Bitcoin-family rules and wire protocol for chainsync.

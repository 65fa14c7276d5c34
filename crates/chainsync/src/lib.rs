//! Syncs a blockchain node from untrusted peers within a memory budget.

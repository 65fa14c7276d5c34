//! Deterministic simulator for the chainsync core.

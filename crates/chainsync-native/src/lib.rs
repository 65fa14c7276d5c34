//! Rules and wire protocol of the chainsync native chain.

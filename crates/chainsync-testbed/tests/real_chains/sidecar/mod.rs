//! `litecoind` with the daemon as its only peer. Regtest assumes no block to be valid, so
//! `litecoind` checks every script.

mod commands;
mod fixture;
mod follower;
mod lost_replies;
mod payment_admission;
mod payment_log;
mod payment_senders;
mod payment_trial;
mod pruning;
mod rejection;
mod restore;
mod rpc;
mod serving;
mod signer;
mod status;
mod transactions;
mod validation;

//! Scripted peer behaviors, as sans-IO state machines for every protocol and driver.

mod fake_member;
mod flood;
mod hold_head;
mod late_reply;
mod output;
mod own_branch;
mod script;
mod scripted_peer;
mod session;
mod signatures;
mod slow_frame;
mod snapshots;
mod tarpit;
#[cfg(test)]
mod tests;
mod view;

pub use output::{Content, Output, Payload};
pub use script::{Behavior, Checksums, Script};
pub use scripted_peer::ScriptedPeer;
pub use session::Session;
pub(crate) use slow_frame::create_slow_frame;

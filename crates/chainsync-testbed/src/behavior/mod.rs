//! Scripted peer behaviors, as sans-IO state machines for every protocol and driver.

mod flood;
mod hold_head;
mod output;
mod script;
mod scripted_peer;
mod session;
#[cfg(test)]
mod tests;
mod view;

pub use output::{Content, Output, Payload};
pub use script::{Behavior, Script};
pub use scripted_peer::ScriptedPeer;
pub use session::Session;

//! Signed anchors: trusted nodes sign what they commit, and any peer relays the signatures.

mod key;

pub use key::{BlockSignature, KeyError, PublicKey, SigningKey};

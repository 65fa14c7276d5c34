//! The arguments and entry points of the `generate`, `peer` and `relay` commands.

mod generate;
mod peer;

pub use generate::GenerateArguments;
pub use peer::{PeerArguments, RelayArguments};

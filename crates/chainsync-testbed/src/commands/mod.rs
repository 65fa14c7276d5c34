//! The arguments and entry points of the `generate`, `peer` and `relay` commands.

mod compare;
mod export;
mod generate;
mod peer;

pub use compare::CompareArguments;
pub use export::ExportArguments;
pub use generate::GenerateArguments;
pub use peer::{PeerArguments, RelayArguments};

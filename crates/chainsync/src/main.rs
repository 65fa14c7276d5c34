//! The `chainsync` command.

use std::process::ExitCode;

use chainsync::config::ChainCatalog;

fn main() -> ExitCode {
    chainsync::cli::run_command(std::env::args_os(), &ChainCatalog::default())
}

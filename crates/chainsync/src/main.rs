//! The `chainsync` command.

mod cli;

use std::io::{self, Write};
use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    cli::Arguments::parse().run_command().unwrap_or_else(|error| {
        // A reader that closed the pipe, such as `head`, needs no message.
        let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
        if kind != Some(io::ErrorKind::BrokenPipe) {
            writeln!(io::stderr(), "error: {error:#}").ok();
        }
        ExitCode::FAILURE
    })
}

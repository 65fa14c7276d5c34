//! Benchmarks of the store: `cargo run --release -p chainsync-store --example store_bench -- --help`.

use std::path::PathBuf;

use clap::{Parser, Subcommand};

mod chain;
mod headers;
mod scale;
mod write;

#[derive(Debug, Parser)]
struct Arguments {
    /// The benchmark works in a temporary directory under this one.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// The disk's direct write rate, without the store.
    Disk {
        #[arg(long, default_value_t = 4_000_000_000)]
        total_bytes: u64,
    },
    /// Body write rate and CPU cost, with concurrent commits.
    Write(write::Arguments),
    /// Header append and read times, with concurrent commits.
    Headers,
    /// Start-up time, lookup times and open files of an archive as it grows.
    Scale,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    match arguments.command {
        Command::Disk { total_bytes } => {
            let rate =
                chainsync_store::measure_direct_write_rate(directory.path(), total_bytes / 2)?;
            println!("{:.0} MB/s", rate / 1e6);
            Ok(())
        }
        Command::Write(arguments) => write::run_benchmark(directory.path(), &arguments),
        Command::Headers => headers::run_benchmark(directory.path()),
        Command::Scale => scale::run_benchmark(directory.path()),
    }
}

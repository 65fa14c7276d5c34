//! Chain generator, scripted peers and scenario runner for chainsync.

pub mod behavior;
pub mod chain;
pub mod check;
pub mod commands;
pub mod litecoind;
pub mod peer;
pub mod report;
pub mod run;
pub mod scenario;
pub mod shaping;

/// The fleet key of every test fleet.
pub const FLEET_KEY: chainsync_core::FleetKey = chainsync_core::FleetKey([0x5a; 32]);

/// Writes [`FLEET_KEY`] to a key file at `path`.
pub fn write_fleet_key(path: &std::path::Path) -> std::io::Result<()> {
    write_secret_file(path, &format!("chainsync-secret-fleet-key:{}", hex::encode(FLEET_KEY.0)))
}

/// Writes `line` to a file at `path` that only its owner can read.
fn write_secret_file(path: &std::path::Path, line: &str) -> std::io::Result<()> {
    use std::io::Write;
    use std::os::unix::fs::OpenOptionsExt;

    let mut options = std::fs::File::options();
    let mut file = options.write(true).create(true).truncate(true).mode(0o600).open(path)?;
    writeln!(file, "{line}")
}

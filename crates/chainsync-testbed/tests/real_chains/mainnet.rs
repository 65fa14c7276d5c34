//! The daemon as a client of a peer that replays the start of Bitcoin's mainnet.

use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::daemon::Daemon;
use crate::process::{Process, draw_address};

const LAST_HEADER: (u64, &str) =
    (10_236, "000000004f74d42205b9d7ae1cb5c1591e723894a71358fce73b7e0919628161");
const LAST_BLOCK: (u64, &str) =
    (438, "0000000025c6b644f8add734be7e666fa4afa43ca0204d623a0c0b1fd2104c7a");
/// Length of the magic and the block length before each block in the file.
const RECORD_PREFIX_LENGTH: usize = 8;

#[test]
#[ignore = "needs CHAINSYNC_BITCOIN_DATA"]
fn daemon_syncs_recorded_mainnet_headers_and_blocks() {
    let variable = std::env::var_os("CHAINSYNC_BITCOIN_DATA");
    let data_directory = PathBuf::from(variable.expect("CHAINSYNC_BITCOIN_DATA must be set"));
    let blocks_path = data_directory.join("mainnet_blocks_0_438.dat");
    let (address, log_directory) = (draw_address(), TempDir::new().unwrap());
    let mut command = Command::new(env!("CARGO_BIN_EXE_chainsync-testbed"));
    command.args(["peer", "--listen", &address.to_string()]);
    command.arg("--replay-headers").arg(data_directory.join("mainnet_headers_0_10236.bin"));
    command.arg("--replay-blocks").arg(&blocks_path);
    let _peer = Process::spawn(&mut command, log_directory.path().join("peer.log"));

    let mut daemon = Daemon::new("bitcoin", &[address], LAST_HEADER);
    daemon.restart();
    let status = daemon.wait_for_status("every recorded block is committed", |status| {
        (status.header_height, status.committed_height) == (LAST_HEADER.0, LAST_BLOCK.0)
    });
    assert_eq!(status.committed_hash, LAST_BLOCK.1);
    assert_eq!(daemon.fetch_hash(LAST_HEADER.0), LAST_HEADER.1);

    let file = std::fs::read(blocks_path).unwrap();
    let mut rest = &file[..];
    for height in 0..=LAST_BLOCK.0 {
        let prefix = rest.split_off(..RECORD_PREFIX_LENGTH).unwrap();
        let length = u32::from_le_bytes(*prefix.last_chunk().unwrap());
        let expected = rest.split_off(..length as usize).unwrap();
        assert!(height == 0 || daemon.fetch_block(height) == expected, "height {height}");
    }
    daemon.stop_and_verify();
}

//! The Python examples.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use chainsync::api::StatusDocument;
use chainsync_native::decode_transactions;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Archive, Branch, CONFIRMATION_DEPTH, Installation};
use crate::process::{Daemon, Process, expect_success, wait_until};

const PRINT_BALANCES: &str = "
import json, sqlite3, sys
rows = sqlite3.connect(sys.argv[1]).execute('SELECT lower(hex(account)), balance FROM balances')
print(json.dumps(dict(rows)))";

fn start_engine(installation: &Installation) -> Process {
    let mut command = Command::new("python3");
    command.args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/examples/balances.py")]);
    command.arg("--socket").arg(installation.get_path("engine.sock"));
    command.arg("--database").arg(installation.get_path("balances.db"));
    Process::spawn(&mut command, installation.get_path("engine.log"))
}

fn read_balances(installation: &Installation) -> BTreeMap<String, i64> {
    let mut command = Command::new("python3");
    command.args(["-c", PRINT_BALANCES]).arg(installation.get_path("balances.db"));
    serde_json::from_str(&expect_success(&mut command)).unwrap()
}

fn compute_balances(branch: &Branch, height: u64) -> BTreeMap<String, i64> {
    let mut balances = BTreeMap::new();
    for payment in (1..=height).flat_map(|height| decode_transactions(branch.get_body(height))) {
        let amount = i64::from(payment.amount());
        *balances.entry(hex::encode(payment.sender())).or_default() -= amount;
        *balances.entry(hex::encode(payment.recipient())).or_default() += amount;
    }
    balances
}

/// The commit limit rises by 500 blocks before each kill, so that no kill finds the pair idle
/// however fast the machine is.
#[test]
#[ignore = "needs python3"]
fn balances_are_right_after_both_sides_are_killed_repeatedly() {
    const KILL_COUNT: u64 = 12;
    const BLOCKS_PER_KILL: u64 = 500;
    let final_height = KILL_COUNT * BLOCKS_PER_KILL;
    let branch = Branch::mine(final_height);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.executor_socket = Some("engine.sock".into());
    installation.config.retain_blocks = Some(20);
    installation.config.confirmation_depth = Some(final_height);
    let mut rng = SmallRng::seed_from_u64(1);
    let (mut daemon, mut engine) = (Daemon::start(&installation), start_engine(&installation));
    for index in 0..KILL_COUNT {
        let anchor = branch.create_anchor((index + 1) * BLOCKS_PER_KILL);
        let table = chainsync::config::AnchorTable::from_anchor(&anchor, &*branch.chain);
        installation.config.anchor = Some(table);
        daemon.reload(&installation);
        let before = daemon.wait_for_status("new blocks are executed", |status| {
            status.executed_height > index * BLOCKS_PER_KILL
        });
        std::thread::sleep(Duration::from_millis(rng.random_range(0..20)));
        if index % 3 != 0 {
            drop(engine);
            engine = start_engine(&installation);
        }
        if index % 3 != 1 {
            drop(daemon);
            daemon = Daemon::start(&installation);
        }
        let after: StatusDocument = daemon.get_json("/status");
        assert!(after.committed_height >= before.committed_height);
    }
    daemon.wait_until_synced(final_height);
    assert_eq!(read_balances(&installation), compute_balances(&branch, final_height));
}

#[test]
#[ignore = "needs python3"]
fn rejected_block_changes_no_balance_and_a_lost_database_is_replayed() {
    let trunk = Branch::mine(30);
    let invalid_branch = trunk.clone().append_invalid_block().extend(40, 1);
    let branch = trunk.extend(30, 2);
    let (invalid_archive, archive) = (Archive::start(&invalid_branch), Archive::start(&branch));
    let mut installation = Installation::new(&branch, &[&invalid_archive, &archive]);
    installation.config.executor_socket = Some("engine.sock".into());
    let (daemon, engine) = (Daemon::start(&installation), start_engine(&installation));
    let height = 60 - CONFIRMATION_DEPTH;
    let status = daemon.wait_until_synced(height);
    assert_eq!(status.invalid_blocks[0].hash, invalid_branch.format_hash(31));
    let expected_balances = compute_balances(&branch, height);
    assert_eq!(read_balances(&installation), expected_balances);

    drop(engine);
    daemon.wait_until_stalled("executor");
    for name in ["balances.db", "balances.db-wal", "balances.db-shm"] {
        std::fs::remove_file(installation.get_path(name)).ok();
    }
    let _engine = start_engine(&installation);
    daemon.wait_until_synced(height);
    wait_until("the blocks are replayed", || read_balances(&installation) == expected_balances);
}

/// The method that the second argument names raises an error that a lost node would also cause.
const FAILING_ENGINE: &str = "
import pathlib, sys, acknowledge, engine
def raise_error(*arguments): raise ConnectionRefusedError('the database is down')
setattr(acknowledge.AcknowledgingEngine, sys.argv[2], raise_error)
engine.serve_engine(pathlib.Path(sys.argv[1]), acknowledge.AcknowledgingEngine())";

#[test]
#[ignore = "needs python3"]
fn error_of_an_engine_method_ends_the_process_with_its_unpersisted_state() {
    let branch = Branch::mine(20);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.executor_socket = Some("engine.sock".into());
    let daemon = Daemon::start(&installation);
    for method in ["persist_state", "execute_block"] {
        let mut command = Command::new("python3");
        command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/examples"));
        command.args(["-B", "-c", FAILING_ENGINE]).arg(installation.get_path("engine.sock"));
        let mut engine = Process::spawn(command.arg(method), installation.get_path("engine.log"));
        assert_eq!(engine.wait_for_exit().code(), Some(1));
        assert!(engine.read_log().contains("ConnectionRefusedError: the database is down"));
    }
    assert_eq!(daemon.get_json::<StatusDocument>("/status").committed_height, 0);
}

#[test]
#[ignore = "needs python3"]
fn second_engine_on_the_same_socket_is_refused() {
    let branch = Branch::mine(20);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.executor_socket = Some("engine.sock".into());
    let _first = start_engine(&installation);
    wait_until("the engine listens", || installation.get_path("engine.sock").exists());
    let mut second = start_engine(&installation);
    assert_eq!(second.wait_for_exit().code(), Some(1));
    assert!(second.read_log().contains("in use by another engine"));
    Daemon::start(&installation).wait_until_synced(10);
}

fn run_script(script: &str) -> String {
    let (directory, mut command) = (tempfile::tempdir().unwrap(), Command::new("python3"));
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/examples"));
    expect_success(command.args(["-B", "-c", script]).arg(directory.path().join("balances.db")))
}

#[test]
#[ignore = "needs python3"]
fn engines_that_share_a_database_apply_a_block_once() {
    const SCRIPT: &str = "
import contextlib, sqlite3, sys, balances, engine
engines = [balances.BalanceEngine(sys.argv[1]) for _ in range(2)]
block = engine.Block(1, bytes(32), b'', balances.TRANSACTION.pack(b'a', b'b', 5))
for state in engines:
    with contextlib.suppress(RuntimeError):
        state.execute_block(block)
    state.persist_state()
print(*sqlite3.connect(sys.argv[1]).execute('SELECT max(balance) FROM balances').fetchone())";
    assert_eq!(run_script(SCRIPT).trim(), "5");
}

#[test]
#[ignore = "needs python3"]
fn engine_executes_no_buffered_block_after_the_node_has_closed() {
    const SCRIPT: &str = "
import contextlib, socket, struct, sys, balances, engine
node, stream = socket.socketpair()
class ClosingEngine(balances.BalanceEngine):
    def execute_block(self, block):
        super().execute_block(block)
        node.close()
engine.Connection(node).send_frame(engine.HELLO, struct.pack('<I40x', 1))
engine.Connection(node).send_frame(engine.BLOCKS, struct.pack('<QI108x', 1, 3))
with contextlib.suppress(engine.NodeDisconnectedError):
    engine.serve_connection(engine.Connection(stream), ClosingEngine(sys.argv[1]), 1000)
print(balances.BalanceEngine(sys.argv[1]).load_position()[0])";
    assert_eq!(run_script(SCRIPT).trim(), "1");
}

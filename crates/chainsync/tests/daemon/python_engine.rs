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
import glob, json, sqlite3, sys
query = 'SELECT lower(hex(account)), balance FROM balances'
print(json.dumps(dict(row for path in glob.glob(sys.argv[1]) for row in sqlite3.connect(path).execute(query))))";

/// Runs `command_line`, which starts with the name of an example, in the installation's directory.
pub(crate) fn start_example(installation: &Installation, command_line: &str) -> Process {
    let (name, arguments) = command_line.split_once(' ').unwrap();
    let mut command = Command::new("python3");
    command.args(["-B", &format!("{}/examples/{name}", env!("CARGO_MANIFEST_DIR"))]);
    command.args(arguments.split(' ')).current_dir(installation.get_path(""));
    Process::spawn(&mut command, installation.get_path("engine.log"))
}

pub(crate) fn start_engine(installation: &Installation) -> Process {
    start_example(installation, "balances.py --socket engine.sock --directory balances")
}

pub(crate) fn read_balances(installation: &Installation) -> BTreeMap<String, i64> {
    read_databases(installation, "balances/shard-?.db")
}

fn read_databases(installation: &Installation, pattern: &str) -> BTreeMap<String, i64> {
    let mut command = Command::new("python3");
    command.args(["-c", PRINT_BALANCES]).arg(installation.get_path(pattern));
    serde_json::from_str(&expect_success(&mut command)).unwrap()
}

pub(crate) fn compute_balances(branch: &Branch, height: u64) -> BTreeMap<String, i64> {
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
    std::fs::remove_dir_all(installation.get_path("balances")).unwrap();
    let _engine = start_engine(&installation);
    daemon.wait_until_synced(height);
    wait_until("the blocks are replayed", || read_balances(&installation) == expected_balances);
}

/// Runs `tip_balances.py`, and logs the last block that this process has executed at each flush.
const LOGGING_TIP_ENGINE: &str = "
import sys, tip_balances
class LoggingEngine(tip_balances.TipEngine):
    executed_height = 0
    def execute_block(self, block):
        super().execute_block(block)
        self.executed_height = block.height
    def persist_state(self):
        super().persist_state()
        print(f'persisted block {self.executed_height}.', file=sys.stderr, flush=True)
tip_balances.TipEngine = LoggingEngine
tip_balances.main()";

fn start_tip_engine(installation: &Installation) -> Process {
    let mut command = Command::new("python3");
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/examples"));
    command.args(["-B", "-c", LOGGING_TIP_ENGINE]);
    command.arg("--socket").arg(installation.get_path("engine.sock"));
    command.arg("--database").arg(installation.get_path("tip.db"));
    Process::spawn(&mut command, installation.get_path("engine.log"))
}

#[test]
#[ignore = "needs python3"]
fn tip_balances_follow_reorgs_while_both_sides_are_killed() {
    let mut trunk = Branch::mine(40);
    let mut installation = Installation::new(&trunk, &[]);
    installation.config.executor_socket = Some("engine.sock".into());
    let (mut daemon, mut engine) = (Daemon::start(&installation), start_tip_engine(&installation));
    let mut rng = SmallRng::seed_from_u64(1);
    for index in 0..9 {
        // Each branch replaces the last 8 blocks of the previous one, and is 3 blocks longer.
        trunk = trunk.extend(3, 2 * index + 1);
        let branch = trunk.clone().extend(8, 2 * index + 2);
        let (archive, height) = (Archive::start(&branch), branch.miner.tip().height);
        installation.config.peers = vec![archive.get_address()];
        daemon.reload(&installation);
        daemon.wait_for_status("the reorg", |status| status.header_height == height);
        std::thread::sleep(Duration::from_millis(rng.random_range(0..20)));
        if index & 1 != 0 {
            drop(engine);
            engine = start_tip_engine(&installation);
        }
        if index & 2 != 0 {
            drop(daemon);
            daemon = Daemon::start(&installation);
        } else if index & 1 != 0 {
            // The status may still have the killed engine's acknowledgement of the tip, while the new
            // engine reverts the unconfirmed blocks.
            let line = format!("persisted block {height}.");
            wait_until("the new engine has the tip", || engine.read_log().contains(&line));
        }
        daemon.wait_for_status("the tip is executed", |status| {
            (status.committed_height, status.executed_height)
                == (height - CONFIRMATION_DEPTH, height)
        });
        assert_eq!(read_databases(&installation, "tip.db"), compute_balances(&branch, height));
        assert!(!daemon.process.read_log().contains("protocol violation"));
    }
}

const PRINTING_ENGINE: &str = "
import pathlib, sys, acknowledge, engine
class PrintingEngine(acknowledge.AcknowledgingEngine):
    def execute_block(self, block): print(int(block.is_checkpointed), end='', file=sys.stderr, flush=True)
engine.serve_engine(pathlib.Path(sys.argv[1]), PrintingEngine())";

#[test]
#[ignore = "needs python3"]
fn engine_learns_which_blocks_a_checkpoint_covers() {
    let branch = Branch::mine(20);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.executor_socket = Some("engine.sock".into());
    crate::engine_protocol::set_checkpoint(&mut installation, &branch, 4);
    let mut command = Command::new("python3");
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/examples"));
    command.args(["-B", "-c", PRINTING_ENGINE]).arg(installation.get_path("engine.sock"));
    let engine = Process::spawn(&mut command, installation.get_path("engine.log"));
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(10);
    assert_eq!(engine.read_log(), "1111000000");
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
    expect_success(command.args(["-B", "-c", script]).arg(directory.path().join("balances")))
}

#[test]
#[ignore = "needs python3"]
fn engines_that_share_a_database_apply_a_block_once() {
    const SCRIPT: &str = "
import contextlib, pathlib, sqlite3, sys, balances, engine, payments
engines = [balances.BalanceEngine(pathlib.Path(sys.argv[1])) for _ in range(2)]
block = engine.Block(1, bytes(32), b'', payments.TRANSACTION.pack(b'a', b'b', 5))
block = block._replace(output=balances.prepare_block(block))
for state in engines:
    with contextlib.suppress(RuntimeError):
        state.execute_block(block)
    state.persist_state()
print(*sqlite3.connect(sys.argv[1] + '/shard-6.db').execute('SELECT max(balance) FROM balances').fetchone())";
    assert_eq!(run_script(SCRIPT).trim(), "5");
}

#[test]
#[ignore = "needs python3"]
fn engine_executes_no_buffered_block_after_the_node_has_closed() {
    const SCRIPT: &str = "
import contextlib, socket, struct, sys, tip_balances, engine
node, stream = socket.socketpair()
class ClosingEngine(tip_balances.TipEngine):
    def execute_block(self, block):
        super().execute_block(block)
        node.close()
engine.Connection(node).send_frame(engine.HELLO, struct.pack('<I40x', 1))
engine.Connection(node).send_frame(engine.BLOCKS, struct.pack('<QI108x', 1, 3))
with contextlib.suppress(engine.NodeDisconnectedError):
    engine.serve_connection(engine.Connection(stream), ClosingEngine(sys.argv[1]), 1000)
print(tip_balances.TipEngine(sys.argv[1]).load_position()[0])";
    assert_eq!(run_script(SCRIPT).trim(), "1");
}

/// Bug 3508.
#[test]
#[ignore = "needs python3"]
fn second_engine_on_the_same_state_is_refused_before_it_opens_it() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    for (example, state_path) in [
        ("balances.py --directory balances", "balances/log.db"),
        ("tip_balances.py --database tip.db", "tip.db"),
    ] {
        let socket_name = format!("{}.sock", &example[..3]);
        let _first = start_example(&installation, &format!("{example} --socket {socket_name}"));
        wait_until("the engine listens", || installation.get_path(&socket_name).exists());
        std::fs::remove_file(installation.get_path(state_path)).unwrap();
        let mut second = start_example(&installation, &format!("{example} --socket other.sock"));
        assert_eq!(second.wait_for_exit().code(), Some(1));
        assert!(second.read_log().contains("in use by another engine"));
        assert!(!installation.get_path(state_path).exists());
    }
}

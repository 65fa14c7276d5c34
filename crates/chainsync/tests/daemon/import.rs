//! `chainsync import`, on the files of an unmodified `litecoind`.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use chainsync::config::{ChainCatalog, Settings};
use chainsync_core::CommitState;
use chainsync_store::{Genesis, Options, Store};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::fixture::{Branch, CONFIRMATION_DEPTH, Installation};
use crate::process::{
    Daemon, Process, assert_contains, create_command, expect_failure, expect_success, wait_until,
};

const TIP_HEIGHT: u64 = 60;
const STALE_COUNT: u64 = 5;

/// What a `litecoind` has left after it mined a chain with a stale branch above height 40.
struct MinedChain {
    directory: TempDir,
    /// The hash and the body at each height.
    blocks: Vec<(String, Vec<u8>)>,
    stale_tip_hash: String,
    /// The bodies of the stale branch.
    stale_bodies: Vec<Vec<u8>>,
}

impl MinedChain {
    fn mine() -> Self {
        let directory = tempfile::tempdir().unwrap();
        // `litecoind` takes this port on another loopback address, so that no test gets it meanwhile.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        let create_command = |program: &str, arguments: &str| {
            let mut command = Command::new(program);
            command.arg(format!("-datadir={}", directory.path().display()));
            command.args(["-regtest", &format!("-rpcport={port}")]);
            command.args(match program {
                "litecoind" => &["-rpcbind=127.51.0.1", "-rpcallowip=127.0.0.0/8"][..],
                _ => &["-rpcconnect=127.51.0.1"],
            });
            command.args(arguments.split(' '));
            command
        };
        let options = "-connect=0 -listen=0 -dnsseed=0 -disablewallet -vbparams=mweb:-2:0";
        let mut process =
            Process::spawn_without_log(create_command("litecoind", options).stdout(Stdio::null()));
        wait_until("litecoind answers", || {
            create_command("litecoin-cli", "getblockcount").output().unwrap().status.success()
        });
        let call = |text: &str| {
            expect_success(&mut create_command("litecoin-cli", text)).trim().to_owned()
        };
        call(&format!("generatetodescriptor {} raw(51)", 40 + STALE_COUNT));
        let stale_tip_hash = call("getbestblockhash");
        let read_block = |height| {
            let hash = call(&format!("getblockhash {height}"));
            let body = hex::decode(call(&format!("getblock {hash} 0"))).unwrap();
            (hash, body)
        };
        let stale_bodies = Vec::from_iter((41..=40 + STALE_COUNT).map(|it| read_block(it).1));
        call(&format!("invalidateblock {}", call("getblockhash 41")));
        call(&format!("generatetodescriptor {} raw(52)", TIP_HEIGHT - 40));
        let blocks = Vec::from_iter((0..=TIP_HEIGHT).map(read_block));
        call("stop");
        assert!(process.wait_for_exit().success());
        Self { directory, blocks, stale_tip_hash, stale_bodies }
    }

    fn get_blocks_path(&self) -> PathBuf {
        self.directory.path().join("regtest/blocks")
    }

    /// Writes the files of a full node that has the blocks at `heights`, and maybe the stale branch.
    fn write_files(&self, heights: impl Iterator<Item = usize>, is_stale: bool) -> TempDir {
        let bodies = heights.map(|height| &self.blocks[height].1);
        let bodies = bodies.chain(self.stale_bodies.iter().filter(|_| is_stale));
        write_obfuscated_files(bodies.cloned().collect(), &mut SmallRng::seed_from_u64(0))
    }

    #[track_caller]
    fn check_commits(&self, installation: &Installation) {
        let daemon = Daemon::start(installation);
        daemon.wait_for_status("the tip is committed", |it| it.committed_height == TIP_HEIGHT);
        for (hash, body) in &self.blocks[1..] {
            let mut response = daemon.get_response(&format!("/blocks/{hash}"));
            assert_eq!(&response.body_mut().read_to_vec().unwrap(), body);
        }
        daemon.stop();
        expect_success(&mut create_command(&["verify", "--config", &installation.write_config()]));
    }
}

/// Returns a node without peers that has one checkpoint.
fn create_installation(height: u64, hash: &str) -> Installation {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.chain = "litecoin-regtest".into();
    let anchor = format!("checkpoints = [{{ height = {height}, hash = {hash:?} }}]");
    installation.config.anchor = Some(toml::from_str(&anchor).unwrap());
    installation
}

fn create_import(installation: &Installation, directory: &Path) -> Command {
    let mut command = create_command(&["import", "--config", &installation.write_config()]);
    command.arg("--block-files").arg(directory);
    command
}

/// Writes `bodies` in random order to several files, with a key and zero padding.
fn write_obfuscated_files(mut bodies: Vec<Vec<u8>>, rng: &mut SmallRng) -> TempDir {
    let (directory, key) = (tempfile::tempdir().unwrap(), rng.random::<[u8; 8]>());
    fs::write(directory.path().join("xor.dat"), key).unwrap();
    bodies.shuffle(rng);
    for (index, bodies) in bodies.chunks(7).enumerate() {
        let records = bodies.iter().flat_map(|body| {
            [&[0xfa, 0xbf, 0xb5, 0xda][..], &(body.len() as u32).to_le_bytes(), body].concat()
        });
        let bytes = records.zip(key.iter().cycle()).map(|(byte, key)| byte ^ key).chain([0; 999]);
        fs::write(directory.path().join(format!("blk{index:05}.dat")), Vec::from_iter(bytes))
            .unwrap();
    }
    directory
}

#[test]
#[ignore = "needs litecoind"]
fn node_without_peers_commits_the_imported_branch_that_its_anchor_names() {
    let mined = MinedChain::mine();
    let import =
        |installation| expect_success(&mut create_import(installation, &mined.get_blocks_path()));
    let installation = create_installation(TIP_HEIGHT, &mined.blocks[TIP_HEIGHT as usize].0);
    assert_contains(&import(&installation), &["found 66 blocks, stored 60 ", "height 60;"]);
    assert_contains(&import(&installation), &["stored 0 ", "height 60;"]);
    mined.check_commits(&installation);

    let installation = create_installation(10, &mined.blocks[10].0);
    assert_contains(&import(&installation), &["stored 60 ", "height 60;"]);
    let installation = create_installation(40 + STALE_COUNT, &mined.stale_tip_hash);
    assert_contains(&import(&installation), &["stored 45 ", "height 45;"]);

    // To this anchor, the files are a forgery.
    let installation = create_installation(50, &mined.stale_tip_hash);
    let output = expect_failure(&mut create_import(&installation, &mined.get_blocks_path()));
    assert_contains(&output, &["end at height 49", "nothing was imported"]);
    let daemon = Daemon::start(&installation);
    assert_eq!(daemon.get_response("/unconfirmed/headers/1").status(), 404);
}

#[test]
#[ignore = "needs litecoind"]
fn damaged_block_in_shuffled_obfuscated_files_is_left_out_until_an_intact_copy_is_found() {
    let (mined, mut rng) = (MinedChain::mine(), SmallRng::seed_from_u64(1));
    let installation = create_installation(TIP_HEIGHT, &mined.blocks[TIP_HEIGHT as usize].0);
    let mut bodies = Vec::from_iter(mined.blocks.iter().map(|(_, body)| body.clone()));
    *bodies[30].last_mut().unwrap() ^= 1;
    let directory = write_obfuscated_files(bodies.clone(), &mut rng);
    let output = expect_failure(&mut create_import(&installation, directory.path()));
    assert_contains(&output, &["stored 59 ", "left out: 1, the first at height 30", "merkle root"]);

    let mut copies = vec![bodies[30].clone(); 9];
    copies.push(mined.blocks[30].1.clone());
    let directory = write_obfuscated_files(copies, &mut rng);
    let output = expect_success(&mut create_import(&installation, directory.path()));
    assert_contains(&output, &["stored 1 "]);
    mined.check_commits(&installation);
}

#[test]
#[ignore = "needs litecoind"]
fn export_of_a_sidecar_asks_for_no_checkpoint_that_its_config_has() {
    let mined = MinedChain::mine();
    let installation = create_installation(TIP_HEIGHT, &mined.blocks[TIP_HEIGHT as usize].0);
    expect_success(&mut create_import(&installation, &mined.get_blocks_path()));
    mined.check_commits(&installation);
    let mut command = create_command(&["export", "--config", &installation.write_config()]);
    command.arg("--output").arg(installation.get_path("mirror")).envs([
        ("CHAINSYNC_SIDECAR", "true"),
        ("CHAINSYNC_LISTEN_ADDRESS", "127.0.0.1:0"),
        (
            "CHAINSYNC_FULL_NODE",
            "{ rpc_address = '127.0.0.1:1', rpc_user = 'u', rpc_password = 'p' }",
        ),
    ]);
    assert_contains(&expect_success(&mut command), &["OK: ", "with bodies from height 1\n"]);
}

#[test]
#[ignore = "needs litecoind"]
fn blocks_without_lengths_in_their_headers_pass_through_a_mirror() {
    let mined = MinedChain::mine();
    let [source, mut target] =
        [(); 2].map(|()| create_installation(TIP_HEIGHT, &mined.blocks[TIP_HEIGHT as usize].0));
    expect_success(&mut create_import(&source, &mined.get_blocks_path()));
    mined.check_commits(&source);
    let url = format!("file://{}", source.get_path("mirror").display());
    expect_success(&mut create_command(&[
        "export",
        "--config",
        &source.write_config(),
        "--output",
        &url,
    ]));
    target.config.mirrors = vec![url];
    mined.check_commits(&target);
}

#[test]
#[ignore = "needs litecoind"]
fn heavier_branch_replaces_uncommitted_headers_and_is_committed_without_a_peer() {
    let mined = MinedChain::mine();
    // A pruned full node lacks the old blocks.
    for first_height in [0, 41] {
        let installation = create_installation(1, &mined.blocks[1].0);
        let import =
            |files: TempDir| expect_success(&mut create_import(&installation, files.path()));
        assert_contains(&import(mined.write_files(0..=40, true)), &["up to height 45;"]);
        let text = import(mined.write_files(first_height..=60, true));
        assert_contains(&text, &["stored 20 ", "up to height 60;"]);
        assert_contains(
            &import(mined.write_files(0..=40, true)),
            &["stored 0 ", "up to height 60;"],
        );
        let height = TIP_HEIGHT - CONFIRMATION_DEPTH;
        let status = Daemon::start(&installation)
            .wait_for_status("the commits", |status| status.committed_height == height);
        assert_eq!(status.committed_hash, mined.blocks[height as usize].0);
    }
}

#[test]
#[ignore = "needs litecoind"]
fn import_fails_if_it_leaves_out_the_heaviest_branch() {
    let mined = MinedChain::mine();
    let mut installation = create_installation(1, &mined.blocks[1].0);
    installation.config.confirmation_depth = Some(2);
    let files = mined.write_files((0..=60).filter(|height| *height != 30), false);
    let text = expect_failure(&mut create_import(&installation, files.path()));
    assert_contains(&text, &["up to height 29, and 30 newer blocks are left out"]);

    expect_success(&mut create_import(&installation, mined.write_files(0..=40, true).path()));
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("the stale commits", |status| status.committed_height == 43);
    daemon.stop();
    let text = expect_failure(&mut create_import(&installation, &mined.get_blocks_path()));
    assert_contains(&text, &["forks at height 40", "nothing was imported", "rewind --height 40"]);
    let config_path = installation.write_config();
    expect_success(&mut create_command(&["rewind", "--height", "40", "--config", &config_path]));
    expect_success(&mut create_import(&installation, &mined.get_blocks_path()));
    Daemon::start(&installation).wait_for_status("the commits", |it| it.committed_height == 58);
}

#[test]
#[ignore = "needs litecoind"]
fn import_names_what_the_next_run_waits_for() {
    let mined = MinedChain::mine();
    let installation = create_installation(1, &mined.blocks[1].0);
    let import = |files: TempDir| create_import(&installation, files.path()).output().unwrap();
    let mut bodies = Vec::from_iter(mined.blocks.iter().map(|(_, body)| body.clone()));
    *bodies[30].last_mut().unwrap() ^= 1;
    import(write_obfuscated_files(bodies, &mut SmallRng::seed_from_u64(1)));
    let text = String::from_utf8(import(mined.write_files(50..=60, false)).stdout).unwrap();
    assert_contains(&text, &["OK: ", "needs a peer with the body at height 30"]);

    let config_path = installation.write_config();
    expect_success(&mut create_command(&["rewind", "--height", "0", "--config", &config_path]));
    let text = String::from_utf8(import(mined.write_files(0..=40, true)).stdout).unwrap();
    assert_contains(&text, &["OK: headers up to height 45", "waits for a heavier chain"]);
}

#[test]
#[ignore = "needs litecoind"]
fn import_supplies_the_bodies_that_a_sidecar_has_skipped() {
    let mined = MinedChain::mine();
    let installation = create_installation(TIP_HEIGHT, &mined.blocks[TIP_HEIGHT as usize].0);
    let import = |files: TempDir| expect_success(&mut create_import(&installation, files.path()));
    import(mined.write_files(0..=60, false));
    let chain = Settings::load(installation.write_config().as_ref(), [], &ChainCatalog::default());
    let genesis = Genesis::from_chain(&*chain.unwrap().definition.chain);
    let (store, recovered) =
        Store::open(&installation.get_path("data"), &genesis, &Options::default()).unwrap();
    let state = CommitState { first_body_height: 51, backfill: Some(1..1), ..recovered.state };
    store.commit(&state).unwrap();
    drop(store);
    let text = import(mined.write_files((0..=60).filter(|height| *height != 21), false));
    assert_contains(&text, &["stored 20 ", "needs a peer with the body at height 21"]);
    assert_contains(&import(mined.write_files(0..=60, false)), &["stored 30 "]);
    assert_contains(&import(mined.write_files(0..=60, false)), &["stored 0 "]);
    mined.check_commits(&installation);
}

#[test]
fn unusable_input_is_refused_with_its_cause() {
    let directory = tempfile::tempdir().unwrap();
    let check_refusal = |installation: &Installation, expected: &str| {
        let output = expect_failure(&mut create_import(installation, directory.path()));
        assert_contains(&output, &[expected]);
    };
    check_refusal(&Installation::new(&Branch::mine(1), &[]), "has no block files");
    let mut installation = create_installation(1, &"12".repeat(32));
    check_refusal(&installation, "has no blk*.dat");
    fs::write(directory.path().join("blk00000.dat"), [7; 1000]).unwrap();
    check_refusal(&installation, "no block of this chain");
    fs::write(directory.path().join("xor.dat"), [7; 9]).unwrap();
    check_refusal(&installation, "xor.dat: its length is 9, expected 8");
    installation.config.signing_key_file = Some("signer.key".into());
    check_refusal(&installation, "only from its sources");
}

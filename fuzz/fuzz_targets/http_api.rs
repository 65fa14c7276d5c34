//! A request to a daemon that runs in this process. An input that starts with `/` is the target of a
//! `GET`, and any other is the `order` of a dry run. A panic on any thread ends the process.

#![no_main]

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, thread};

use chainsync::config::ChainCatalog;
use chainsync_core::{BlockId, Chain};
use chainsync_fuzz::write_seeds;
use chainsync_native::{ChainSpec, Miner, NativeChain, compute_body_root};

const TOKEN: &str = "0123456789abcdef0123456789abcdef";
const TIP_HEIGHT: u64 = 30;

struct Daemon {
    address: SocketAddr,
    tip_hash: String,
    _directory: tempfile::TempDir,
}

static DAEMON: LazyLock<Daemon> = LazyLock::new(|| {
    let (directory, chain) = (tempfile::tempdir().unwrap(), NativeChain::new(ChainSpec::default()));
    let (get_path, chain) = (|name| directory.path().join(name), chain.unwrap());
    let mut miner = Miner::new(&chain);
    let headers = Vec::from_iter(
        (1..=TIP_HEIGHT)
            .map(|height| miner.mine_header(1_700_000_000 + height, 0, compute_body_root(&[]))),
    );
    let blocks = headers.iter().map(|header| (header, []));
    let BlockId { hash, .. } =
        chainsync::offline::import_blocks(&chain, &get_path("data"), blocks).unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let tip_hash = chain.format_hash(&hash);
    let config = format!(
        "chain = 'chain.toml'\ndata_directory = 'data'\napi_address = '{address}'\n\
         api_admin_token_file = 'token'\nlisten_address = '127.0.0.1:0'\n\
         [anchor]\ncheckpoints = [{{ height = {TIP_HEIGHT}, hash = '{tip_hash}' }}]"
    );
    fs::write(get_path("chain.toml"), toml::to_string(chain.spec()).unwrap()).unwrap();
    fs::write(get_path("token"), TOKEN).unwrap();
    fs::set_permissions(get_path("token"), fs::Permissions::from_mode(0o600)).unwrap();
    fs::write(get_path("config.toml"), config).unwrap();
    let arguments = ["chainsync".into(), "run".into(), "--config".into(), get_path("config.toml")];
    thread::spawn(|| {
        let code = chainsync::cli::run_command(arguments, &ChainCatalog::default());
        panic!("the daemon has exited with {code:?}");
    });
    while TcpStream::connect(address).is_err() || send_request(address, b"/blocks/30") != 200 {
        thread::sleep(Duration::from_millis(10));
    }
    Daemon { address, tip_hash, _directory: directory }
});

fn generate_seeds() -> [Vec<u8>; 11] {
    let hash = &DAEMON.tip_hash;
    let checkpoint = format!(r#""checkpoint":{{"height":30,"hash":"{hash}"}}"#);
    [
        "/blocks?from=1&to=18446744073709551615&follow=true".into(),
        "/unconfirmed/blocks?from=29".into(),
        "/anchor?interval=10".into(),
        "/headers/12".into(),
        "/unconfirmed/events".into(),
        format!("/blocks/{hash}"),
        r#""reload""#.into(),
        r#"{"remove_checkpoint":{"height":5}}"#.into(),
        format!(r#"{{"add_checkpoint":{{{checkpoint}}}}}"#),
        format!(r#"{{"rewind":{{"height":5,{checkpoint},"revoked_height":0}}}}"#),
        format!(r#"{{"remove_chain_record":{{"tip":"{hash}"}}}}"#),
    ]
    .map(Vec::from)
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("http_api", generate_seeds()),
    |input: &[u8]| check_input(input)
);

/// Returns the status of the reply. It reads nothing after that, since a stream may not end.
fn send_request(address: SocketAddr, input: &[u8]) -> u16 {
    let (start, body) = match input.starts_with(b"/") {
        true => ([b"GET ", input].concat(), Vec::new()),
        false => (b"POST /orders".into(), [br#"{"dry_run":true,"order":"#, input, b"}"].concat()),
    };
    let headers = format!(
        " HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {TOKEN}\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let (mut stream, mut line) = (TcpStream::connect(address).unwrap(), [0; 12]);
    // A reset instead of `TIME_WAIT` keeps ports free.
    socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
    stream.write_all(&[start, headers.into(), body].concat()).unwrap();
    stream.read_exact(&mut line).unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

fn check_input(input: &[u8]) {
    // A line break would add headers, such as a length for which the server waits.
    if input.starts_with(b"/") && input.contains(&b'\n') {
        return;
    }
    let status = send_request(DAEMON.address, input);
    // Streams that earlier inputs have opened may still hold every slot.
    let is_stream = input.windows(7).any(|it| matches!(it, b"blocks?" | b"/events"));
    assert!(matches!(status, 200 | 400..500) || (is_stream && status == 503), "status {status}");
}

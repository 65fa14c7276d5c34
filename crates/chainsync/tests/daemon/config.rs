//! `init` and `config check`.

use std::fs;

use chainsync::config::{AnchorTable, Settings};

use crate::fixture::{Branch, Installation};
use crate::process::{assert_contains, create_command, expect_failure, expect_success};

const SIDECAR_KEYS: &str = "sidecar = true\nlisten_address = '127.0.0.1:9333'\n";
const REGTEST_KEYS: &str = "chain = 'bitcoin-regtest'\ndata_directory = 'data'\n";

#[test]
fn init_writes_a_config_that_needs_only_an_anchor() {
    let branch = Branch::mine(1);
    let installation = Installation::new(&branch, &[]);
    let create_local_command = |arguments: &[&str]| {
        let mut command = create_command(arguments);
        command.current_dir(installation.get_path(""));
        command
    };
    assert_contains(&expect_failure(&mut create_local_command(&["run"])), &["chainsync init"]);
    let arguments = ["init", "--chain", "chain.toml", "--role", "validator", "--peer", "a:1,b:2"];
    assert_contains(&expect_success(&mut create_local_command(&arguments)), &["anchor export"]);
    assert_contains(&expect_failure(&mut create_local_command(&arguments)), &["exists"]);
    for command in [&["config", "check"][..], &["run"]] {
        assert_contains(&expect_failure(&mut create_local_command(command)), &["anchor export"]);
    }
    assert!(!installation.get_path("data").exists());

    let path = installation.get_path("chainsync.toml");
    let anchor = AnchorTable::from_anchor(&branch.create_anchor(1), &*branch.chain);
    fs::write(&path, format!("{}{anchor}", fs::read_to_string(&path).unwrap())).unwrap();
    expect_success(&mut create_local_command(&["config", "check"]));
    let file = Settings::load(&path, [], &Default::default()).unwrap().file;
    assert_eq!((file.retain_blocks, file.listen_address), (Some(10_000), None));
    assert_eq!(file.peers, ["a:1", "b:2"]);
    assert_eq!(file.data_directory, installation.get_path("data"));
}

#[test]
fn check_and_run_refuse_the_same_paths_and_addresses() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    installation.write_config();
    for (key, value, cause) in [
        ("executor_socket", "tcp://127.0.0.1:1", "URL"),
        ("executor_socket", "unix:///run/engine.sock", "URL"),
        ("executor_socket", "~/engine.sock", "not expanded"),
        ("executor_socket", &"a".repeat(108), "107 bytes"),
        ("executor_socket", "chain.toml", "not a socket"),
        ("data_directory", "s3://bucket/data", "URL"),
        ("data_directory", "chain.toml", "ot a directory"),
        ("data_directory", "chain.toml/data", "ot a directory"),
        ("listen_address", "192.0.2.1:0", "local address"),
        ("native_listen_address", "192.0.2.1:0", "local address"),
        ("api_address", "192.0.2.1:0", "local address"),
    ] {
        for arguments in [&["config", "check"][..], &["run"]] {
            let mut command = create_command(arguments);
            command.env(format!("CHAINSYNC_{}", key.to_uppercase()), value);
            let output = expect_failure(command.current_dir(installation.get_path("")));
            assert_contains(&output, &[&format!("{key} is invalid"), cause]);
        }
    }
    assert!(!installation.get_path("data").exists());
}

#[test]
fn check_accepts_the_address_of_a_running_node() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    installation.config.listen_address = listener.local_addr().ok();
    expect_success(&mut create_command(&[
        "config",
        "check",
        "--config",
        &installation.write_config(),
    ]));
}

#[test]
fn public_preset_ships_an_anchor_and_seeds() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    expect_success(create_command(&["init", "--chain", "Bitcoin", "--config"]).arg(&path));
    let settings = Settings::load(&path, [], &Default::default()).unwrap();
    assert!(!settings.anchor.is_empty() && !settings.dns_seeds().is_empty());
    assert!(settings.anchor.total_bytes[&400_000] < settings.anchor.total_bytes[&800_000] / 5);
    assert!(settings.file.listen_address.is_some() && settings.file.retain_blocks.is_none());
    let variables = [("CHAINSYNC_PEERS".into(), "a:1".into())];
    assert!(Settings::load(&path, variables, &Default::default()).unwrap().dns_seeds().is_empty());
}

#[test]
fn members_that_are_added_to_a_config_leave_discovery_on() {
    let has_seeds = |lines: &str| {
        let file = toml::from_str(&format!("chain = 'bitcoin'\ndata_directory = 'd'\n{lines}"));
        !Settings::from_file(file.unwrap(), &Default::default()).unwrap().dns_seeds().is_empty()
    };
    assert!(has_seeds("peers = ['native://a.example:9335', ' NATIVE://b.example:9335']"));
    assert!(!has_seeds("peers = ['native://a.example:9335', 'b.example:8333']"));
    assert!(!has_seeds("peers = ['native://a.example:9335']\ndiscovery = false"));
}

#[test]
fn invalid_config_names_the_key_and_the_fix() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    let anchor = "[anchor]\nmin_chain_work = '0x10'\n";
    let with_key = |line: &str| format!("{REGTEST_KEYS}{line}\n{anchor}");
    let with_anchor_key = |line: &str| format!("{REGTEST_KEYS}[anchor]\n{line}");
    let checkpoint =
        |height, digit: &str| format!("{{height={height},hash='{}'}}", digit.repeat(64));
    let conflict = format!("checkpoints = [{}, {}]", checkpoint(5, "a"), checkpoint(5, "b"));
    let cases = [
        (String::new(), ["chain is missing", "add a line"]),
        ("chain = 'bitcon'\ndata_directory = 'd'".into(), ["bitcon", "bitcoin-regtest"]),
        (with_key("memory_buget = '1GB'"), ["memory_buget", "`memory_budget`"]),
        (with_key("memory_budget = 2000"), ["memory_budget", "64MiB"]),
        (with_key("memory_budget = '1MB'"), ["memory_budget", "at least"]),
        (with_key("peers = ['peer1.example']"), ["peers", "host:port"]),
        (with_key("api_address = '9334'"), ["api_address", "127.0.0.1:9334"]),
        (with_key("listen_address = '0.0.0.0:9334'"), ["listen_address", "same port"]),
        (
            with_key("native_listen_address = '0.0.0.0:9334'"),
            ["native_listen_address", "same port"],
        ),
        (with_key("upload_rate = '0B/s'"), ["upload_rate", "remove listen_address"]),
        (with_key("retain_blocks = '10'"), ["retain_blocks", "without quotes"]),
        (with_key("max_peers\u{a0}= 10"), ["max_peers", "typographic space"]),
        (with_key("log_format = 'xml'"), ["log_format", "\"json\""]),
        (with_key("sidecar_flush_interval = '1h'"), ["sidecar_flush_interval", "unknown field"]),
        (with_key(SIDECAR_KEYS), ["[full_node]\nrpc_address = ", "cookie_file = "]),
        (with_key("full_node.rpc_user = 'a'"), ["full_node", "sidecar = true"]),
        (
            with_key(&format!("{SIDECAR_KEYS}full_node.rpc_address = 'a:1'")),
            ["either cookie_file", "rpc_user"],
        ),
        (with_key("sidecar = true"), ["sidecar", "loopback"]),
        (with_key("anchor_file = 'missing.toml'"), ["anchor_file", "missing.toml"]),
        (with_key("executor_socket = ''"), ["executor_socket", "it is empty"]),
        (with_key("full_node.cookie_file = ''"), ["full_node.cookie_file", "it is empty"]),
        (with_key("[policy]\nfast = true"), ["policy", "`fast`"]),
        (with_anchor_key("min_chain_work = '12002'"), ["min_chain_work", "\"0x\""]),
        (with_anchor_key("checkpoints = [{ height = 5, hash = 'ab' }]"), ["height 5", "64 hex"]),
        (with_anchor_key(&conflict), ["height 5", "remove one"]),
        (with_anchor_key(&format!("checkpoints = [{}]", checkpoint(0, "a"))), ["height 0", "0f91"]),
        (with_anchor_key("max_peers = 5"), ["max_peers", "above the first [table]"]),
    ];
    for (text, expected_parts) in cases {
        fs::write(&path, text).unwrap();
        let output = expect_failure(create_command(&["config", "check", "--config"]).arg(&path));
        assert_contains(&output, &expected_parts);
    }
}

#[test]
fn config_as_saved_on_windows_equals_the_clean_one() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    let check_text = |text: String| {
        fs::write(&path, text).unwrap();
        expect_success(create_command(&["config", "check", "--config"]).arg(&path))
    };
    let hash = "ab".repeat(32);
    let clean = check_text(format!(
        "{REGTEST_KEYS}memory_budget = '1GB'\npeers = ['a:1']\n[anchor]\n\
         min_chain_work = '0x2ee2'\ncheckpoints = [{{ height = 5, hash = '{hash}' }}]"
    ));
    assert_contains(&clean, &["1GB", "0x2ee2", &hash]);
    let (hash, work) = (hash.to_uppercase(), format!("{:064X}", 0x2ee2));
    let typed = check_text(format!(
        "\u{feff}\r\nchain = ' Bitcoin-Regtest '\r\ndata_directory = 'data'\r\n\
         memory_budget = '1 gb'\r\npeers = [' A:1 ', 'a:1']\r\n\r\n[anchor]\r\n\
         min_chain_work = '{work}'\r\ncheckpoints = [{{ height = 5, hash = ' 0X{hash} ' }}]"
    ));
    assert_eq!(typed, clean);
}

#[test]
fn chain_name_with_several_spellings_is_refused() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let path = installation.get_path("chain.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("synthetic", "e\u{308}")).unwrap();
    let mut command = create_command(&["config", "check", "-c", &installation.write_config()]);
    assert_contains(&expect_failure(&mut command), &["chain.toml", "name", "ASCII"]);
}

#[test]
fn environment_overrides_the_file() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let mut command = create_command(&["config", "check"]);
    command.env("CHAINSYNC_CONFIG", installation.write_config());
    let output = expect_success(command.env("CHAINSYNC_MEMORY_BUDGET", "96MiB"));
    assert_contains(&output, &["96MiB", "CHAINSYNC_MEMORY_BUDGET"]);
}

#[test]
fn misspelled_variable_stops_the_node_before_it_commits() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    for arguments in [&["config", "check"][..], &["run"]] {
        let mut command = create_command(arguments);
        command.env("CHAINSYNC_CONFIG", installation.write_config());
        let output = expect_failure(command.env("CHAINSYNC_EXECUTER_SOCKET", "engine.sock"));
        assert_contains(&output, &["CHAINSYNC_EXECUTER_SOCKET", "CHAINSYNC_EXECUTOR_SOCKET"]);
    }
    assert!(!installation.get_path("data").exists());
}

#[test]
fn check_prints_every_key_with_its_effective_value() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let mut command = create_command(&["config", "check", "-c", &installation.write_config()]);
    command.env("CHAINSYNC_UPLOAD_RATE", "8Mbit/s").env("CHAINSYNC_MAX_TIP_AGE", "120s");
    let output = expect_success(&mut command);
    let find_value = |key: &str| {
        let prefix = format!("{key} ");
        output.lines().find_map(|line| line.strip_prefix(&prefix)).map(str::trim)
    };
    for key in chainsync::config::ConfigFile::list_keys() {
        assert!(find_value(&key).is_some(), "{key} is missing from:\n{output}");
    }
    let keys = ["sidecar", "confirmation_depth", "upload_rate", "staging_quota", "max_tip_age"];
    assert_eq!(keys.map(find_value), ["false", "10", "1MB/s", "4GB", "2m"].map(Some));
}

#[test]
fn every_local_address_accepts_localhost_and_surrounding_spaces() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    let lines = "listen_address = ' Localhost:1 '\nnative_listen_address = ' Localhost:2 '\n\
                 api_address = ' Localhost:3 '";
    fs::write(&path, format!("{REGTEST_KEYS}{lines}")).unwrap();
    let file = Settings::load(&path, [], &Default::default()).unwrap().file;
    let expected = [1, 2, 3].map(|port| Some(([127, 0, 0, 1], port).into()));
    assert_eq!([file.listen_address, file.native_listen_address, file.api_address], expected);
}

/// Bug 5206.
#[test]
fn init_listens_on_ipv6_if_a_member_does() {
    for (host, expected) in [("[2001:db8::1]", "[::]:9400"), ("192.0.2.1", "0.0.0.0:9400")] {
        let directory = tempfile::tempdir().unwrap();
        let peer = format!("native://{host}:9400");
        let mut command = create_command(&[
            "init",
            "--chain",
            "bitcoin",
            "--peer",
            &peer,
            "--config",
            "node.toml",
        ]);
        expect_success(command.current_dir(directory.path()));
        let text = fs::read_to_string(directory.path().join("node.toml")).unwrap();
        assert_contains(&text, &[&format!("native_listen_address = \"{expected}\"")]);
    }
}

#[test]
fn config_errors_never_show_a_password() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    for lines in [
        "[full_node]\nrpc_password = 7351902",
        "[full_node]\nrpc_password = x7351902",
        "[full_node]\npasword = '7351902'",
        "[full_node]\nrpc_address = 'http://user:7351902@localhost:8332'",
        "rpcpassword=7351902",
        "full_node = { rpc_password = '7351902', rpc_usr = 'a' }",
    ] {
        fs::write(&path, format!("{REGTEST_KEYS}{SIDECAR_KEYS}{lines}")).unwrap();
        let output = expect_failure(create_command(&["config", "check", "--config"]).arg(&path));
        assert!(!output.contains("7351902"), "{output}");
        assert!(output.contains("at line ") || output.contains("host:port"), "{output}");
    }
}

#[test]
fn init_writes_a_fleet_member_with_a_full_node_signers_and_sites() {
    let directory = tempfile::tempdir().unwrap();
    let build_command = |line: &str| {
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(&directory);
        command
    };
    let key = expect_success(&mut build_command("anchor keygen --output signer.key"));
    let line = format!(
        "init --chain bitcoin --role validator --peer native://a.example:9400,native://b.example:9400 \
         --signer {} --site east=10.1.0.0/16,a.example --site west=10.2.0.0/16 \
         --full-node localhost:8332 --cookie-file /var/lib/bitcoind/.cookie",
        key.trim()
    );
    let output = expect_failure(&mut build_command(&format!("{line} --site north=10.3.0.0/99")));
    assert_contains(&output, &["sites", "10.3.0.0/99"]);
    assert_contains(&expect_success(&mut build_command(&line)), &["-connect=127.0.0.1:9333"]);
    let settings =
        Settings::load(&directory.path().join("chainsync.toml"), [], &Default::default()).unwrap();
    assert_eq!(settings.sidecar.as_ref().unwrap().1.rpc_address, "localhost:8332");
    assert_eq!(settings.file.native_listen_address, "0.0.0.0:9400".parse().ok());
    assert_eq!(settings.file.sites.0["east"], ["10.1.0.0/16", "a.example"]);
    assert!(!settings.anchor.signers.is_empty() && !settings.anchor.checkpoints.is_empty());
    assert!(!settings.dns_seeds().is_empty());
}

//! Secret keys and passwords stay apart from what is public.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use chainsync::{PublicKey, SigningKey};
use tempfile::TempDir;

use crate::process::{assert_contains, create_command, expect_failure, expect_success};

fn build_command(directory: &TempDir, line: &str) -> Command {
    let mut command = create_command(&line.split_whitespace().collect::<Vec<_>>());
    command.current_dir(directory);
    command
}

fn set_mode(directory: &TempDir, name: &str, mode: u32) {
    fs::set_permissions(directory.path().join(name), Permissions::from_mode(mode)).unwrap();
}

fn read_warnings(directory: &TempDir) -> String {
    let output = build_command(directory, "config check").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn secret_key_is_refused_as_a_signer_and_never_shown() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(&mut build_command(&directory, "anchor keygen --output signer.key"));
    let secret = fs::read_to_string(directory.path().join("signer.key")).unwrap();
    let digits = &secret.trim()[secret.trim().len() - 64..];
    for line in [format!("--signer {secret}"), format!("--signing-key-file {secret}")] {
        let line = format!("init --chain bitcoin {line}");
        let output = expect_failure(&mut build_command(&directory, &line));
        assert_contains(&output, &["secret key"]);
        assert!(!output.contains(digits), "{output}");
    }
    let line = "init --chain bitcoin --anchor-file signer.key";
    assert!(!expect_failure(&mut build_command(&directory, line)).contains(digits));
    assert!(!directory.path().join("chainsync.toml").exists());
}

#[test]
fn secret_in_place_of_any_value_is_never_shown() {
    let directory = tempfile::tempdir().unwrap();
    let digits = "5a".repeat(32);
    let secret = format!("chainsync-secret-fleet-key:{digits}");
    let check_output = |command: &mut Command| {
        let output = expect_failure(command);
        assert!(output.contains("secret key") && !output.contains(&digits), "{output}");
    };
    let write_config =
        |text: &str| fs::write(directory.path().join("chainsync.toml"), text).unwrap();
    let lines = ["chain = 'bitcoin-regtest'\n", "data_directory = 'data'\n"];
    for key in chainsync::config::ConfigFile::list_keys() {
        let other_lines = String::from_iter(lines.into_iter().filter(|it| !it.starts_with(&key)));
        write_config(&format!("{other_lines}{key} = '{secret}'"));
        check_output(&mut build_command(&directory, "config check"));
        write_config(&lines.concat());
        let name = format!("CHAINSYNC_{}", key.to_uppercase().replace('.', "__"));
        check_output(build_command(&directory, "config check").env(name, &secret));
    }
    check_output(build_command(&directory, "run").env("CHAINSYNC_CONFIG", &secret));
    check_output(build_command(&directory, "run").env("CHAINSYNC_SIGNING_KEY_FILE", &digits));
    check_output(&mut build_command(&directory, &format!("init --chain bitcoin --peer {secret}")));
}

#[test]
fn unlabeled_secret_of_a_known_key_is_refused_as_a_signer() {
    let directory = tempfile::tempdir().unwrap();
    // One secret in 16 is also a valid public key.
    let mut secrets = (0..=255).map(|byte| hex::encode([byte; 32]));
    let secret = secrets.find(|digits| digits.parse::<PublicKey>().is_ok()).unwrap();
    let public_key = secret.parse::<SigningKey>().unwrap().public_key();
    fs::write(directory.path().join("old.key"), &secret).unwrap();
    set_mode(&directory, "old.key", 0o600);
    for options in [format!("--signer {public_key}"), "--signing-key-file old.key".into()] {
        let line = format!("init --chain bitcoin --signer {secret} {options}");
        let output = expect_failure(&mut build_command(&directory, &line));
        assert_contains(&output, &["secret key"]);
        assert!(!output.contains(&secret), "{output}");
    }
}

#[test]
fn key_that_every_user_can_read_is_refused_with_or_without_its_label() {
    let directory = tempfile::tempdir().unwrap();
    let key = expect_success(&mut build_command(&directory, "anchor keygen --output signer.key"));
    let line = format!("init --chain bitcoin --signing-key-file signer.key --signer {key}");
    expect_success(&mut build_command(&directory, &line));
    set_mode(&directory, "signer.key", 0o640);
    assert!(!read_warnings(&directory).contains("chmod"));
    set_mode(&directory, "signer.key", 0o644);
    let output = expect_failure(&mut build_command(&directory, "config check"));
    assert_contains(&output, &["signer.key", "chmod o-rw"]);

    fs::write(directory.path().join("signer.key"), format!("{}\n", "09".repeat(32))).unwrap();
    let output = expect_failure(&mut build_command(&directory, "config check"));
    assert_contains(&output, &["signing_key_file", "chmod o-rw"]);
    set_mode(&directory, "signer.key", 0o600);
    let output = expect_success(&mut build_command(&directory, "config check"));
    assert_contains(&output, &[&SigningKey::from_secret(&[9; 32]).public_key().to_string()]);
}

#[test]
fn config_of_a_sidecar_is_hidden_from_other_users() {
    let directory = tempfile::tempdir().unwrap();
    let line = "init --chain bitcoin --full-node 127.0.0.1:1 --cookie-file cookie";
    expect_success(&mut build_command(&directory, line));
    let path = directory.path().join("chainsync.toml");
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o007, 0);
    let text = fs::read_to_string(&path).unwrap().replace("\ncookie_file", "\n#cookie_file");
    fs::write(&path, text.replace("#rpc_user", "rpc_user").replace("#rpc_pass", "rpc_pass"))
        .unwrap();
    assert!(!read_warnings(&directory).contains("chmod"));
    set_mode(&directory, "chainsync.toml", 0o644);
    assert_contains(&read_warnings(&directory), &["rpc_password", "chmod o-rw"]);
}

//! A real filesystem that is full: a small tmpfs in a private mount namespace.

use std::io::{Read, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use chainsync_store::{Options, Store, is_disk_full};

use crate::fixtures::{TestChain, build_genesis};

#[test]
#[ignore = "needs unshare and user namespaces"]
fn full_tmpfs_returns_committed_height_and_resumes() {
    let mount_point = tempfile::tempdir().unwrap();
    // The shell keeps the mount alive until its standard input closes.
    let script = r#"mount -t tmpfs -o size=2m tmpfs "$0" && echo && read line"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(mount_point.path());
    let mut shell = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    shell.stdout.take().unwrap().read_exact(&mut [0]).expect("cannot mount a tmpfs");
    let root = PathBuf::from(format!("/proc/{}/root{}", shell.id(), mount_point.path().display()));

    let (directory, chain) = (root.join("data"), TestChain::generate(0, 100));
    let options = Options { segment_length: 65_536, ..Options::default() };
    let open_store = || Store::open(&directory, &build_genesis(), &options).unwrap();
    chain.populate_store(&mut open_store().0);
    let mut filler = std::fs::File::create(root.join("filler")).unwrap();
    assert!(is_disk_full(&filler.write_all(&vec![1; 2 << 20]).unwrap_err()));
    for _ in 0..2 {
        assert!(!options.has_space_to_resume(&directory).unwrap());
        let (store, recovered) = open_store();
        assert_eq!(recovered.state.committed, chain.get_block(100));
        assert!(is_disk_full(&chain.write_run(&store, 1..=4).unwrap_err()));
        assert!(is_disk_full(&store.check_health().unwrap_err()));
    }
    filler.set_len(0).unwrap();
    assert!(options.has_space_to_resume(&directory).unwrap());
    let (store, _) = open_store();
    chain.store_run(&store, 1..=4);
    store.flush().unwrap();
    assert!((1..=100).all(|height| chain.has_intact_body(&store, height)));
    shell.wait().unwrap();
}

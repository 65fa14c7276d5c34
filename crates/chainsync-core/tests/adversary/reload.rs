//! A reload applies all of its settings in one step, or none.

use chainsync_core::{Anchor, Config, Reload, SigningKey, StartError};

use crate::chain::Branch;
use crate::harness::{Harness, Server, Settings};

/// Server 0 is a liar, server 1 is down, and server 2 is a client with the liar's fork.
fn list_safe_configs(honest: &Branch) -> Vec<Config> {
    let base = Settings::default().config;
    let key = SigningKey::from_secret(&[1; 32]);
    let checkpoints = [(190, honest.hashes[190])].into();
    let checkpointed = Anchor { checkpoints, ..base.anchor.clone() };
    let signed = Anchor { signers: [key.public_key()].into(), ..base.anchor.clone() };
    let [liar, down] = [0, 1].map(|index| format!("192.0.2.255:{index}"));
    let (all, lost) = (vec![liar.clone(), down.clone()], vec![down]);
    vec![
        Config { addresses: all.clone(), anchor: checkpointed.clone(), ..base.clone() },
        Config { sources: vec![liar], anchor: checkpointed.clone(), ..base.clone() },
        Config { anchor: checkpointed, ..base.clone() },
        Config { addresses: all.clone(), anchor: signed.clone(), ..base.clone() },
        Config {
            addresses: all,
            sources: lost.clone(),
            anchor: signed,
            signing_key: Some(key),
            ..base.clone()
        },
        Config { addresses: lost.clone(), ..base.clone() },
        Config { sources: lost, ..base },
    ]
}

/// Bug 2269. The harness fails on the release of a forged block.
#[test]
fn reload_between_two_configs_confirms_nothing_that_neither_confirms() {
    let honest = Branch::new(200);
    let fork = honest.create_fork(40, 195, 1, 1);
    let configs = list_safe_configs(&honest);
    for (old, new) in configs.iter().flat_map(|old| configs.iter().map(move |new| (old, new))) {
        let servers = vec![
            Server::new(&fork, 1e8),
            Server { round_trip: f64::INFINITY, ..Server::new(&honest, 1e8) },
            Server { is_inbound: true, ..Server::new(&fork, 1e8) },
        ];
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.restart_node(old.clone(), 1);
        harness.run_for(5.0);
        let reload = Reload::from_config(new.clone());
        harness.coordinator.handle_reload(harness.read_clocks(), &reload).unwrap().unwrap();
        harness.run_for(30.0);
        assert!(harness.get_status().commit_limit <= 40, "from {old:?} to {new:?}");
    }
}

#[test]
fn refused_reload_changes_no_setting() {
    let honest = Branch::new(100);
    let mut harness = Harness::new(Settings::default(), &honest, vec![Server::new(&honest, 1e8)]);
    harness.run_to_height(90, 20.0);
    let old = harness.coordinator.get_config().clone();
    let new =
        Config { addresses: Vec::new(), sources: vec!["192.0.2.255:1".into()], ..old.clone() };
    let anchor = Anchor { checkpoints: [(50, honest.hashes[49])].into(), ..old.anchor.clone() };
    let signing_key = Some(SigningKey::from_secret(&[1; 32]));
    for (config, expected) in [
        (Config { anchor, ..new.clone() }, StartError::CheckpointConflict { height: 50 }),
        (Config { anchor: Anchor::default(), ..new.clone() }, StartError::EmptyAnchor),
        (Config { signing_key, ..new }, StartError::NoSigners),
    ] {
        let result =
            harness.coordinator.handle_reload(harness.read_clocks(), &Reload::from_config(config));
        assert_eq!(result.unwrap().unwrap_err().to_string(), expected.to_string());
        assert_eq!(format!("{:?}", harness.coordinator.get_config()), format!("{old:?}"));
        assert_eq!(*harness.coordinator.anchor(), old.anchor);
    }
}

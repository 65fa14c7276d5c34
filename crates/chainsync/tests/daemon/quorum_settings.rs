//! No way to set the signers lowers their quorum unasked, or below a majority.

use std::fs;
use std::sync::Arc;

use chainsync::config::{AnchorTable, ChainCatalog, Settings};
use chainsync::{Anchor, BuiltinExecutor, Config, NativeProtocol, Node, SigningKey};

use crate::fixture::{Branch, Installation};

/// A `quorum` of 0 is the default.
fn create_anchor(branch: &Branch, secrets: impl IntoIterator<Item = u8>, quorum: usize) -> Anchor {
    let keys = secrets.into_iter().map(|byte| SigningKey::from_secret(&[byte; 32]).public_key());
    Anchor {
        signers: keys.collect(),
        signer_quorum: quorum.try_into().ok(),
        ..branch.create_anchor(1)
    }
}

#[test]
fn other_keys_in_the_config_keep_the_higher_quorum_of_the_anchor_file() {
    let branch = Branch::mine(1);
    let mut installation = Installation::new(&branch, &[]);
    installation.config.anchor_file = Some("anchor.toml".into());
    let create_table = |secrets, quorum| {
        AnchorTable::from_anchor(&create_anchor(&branch, secrets, quorum), &*branch.chain)
    };
    for (file_quorum, secrets, config_quorum, expected) in
        [(3, 2..5, 0, Some(3)), (3, 2..5, 2, Some(2)), (2, 1..6, 0, Some(3)), (3, 1..3, 0, None)]
    {
        let text = create_table(1..4, file_quorum).to_string();
        fs::write(installation.get_path("anchor.toml"), text).unwrap();
        installation.config.anchor = Some(create_table(secrets, config_quorum));
        let settings =
            Settings::load(installation.write_config().as_ref(), [], &ChainCatalog::default());
        assert_eq!(settings.ok().map(|settings| settings.anchor.get_quorum()), expected);
    }
}

#[test]
fn library_refuses_the_signers_that_a_config_refuses() {
    let (branch, directory) = (Branch::mine(1), tempfile::tempdir().unwrap());
    let describe_node = |anchor| {
        let protocol = Arc::new(NativeProtocol::new(&*branch.chain));
        Node::new(branch.chain.clone(), protocol, directory.path(), Config::new(anchor, Vec::new()))
    };
    let executor = BuiltinExecutor::new(directory.path(), |digest, _| Ok(*digest));
    let node = describe_node(create_anchor(&branch, 0..3, 2)).start(executor).unwrap();
    for (key_count, quorum) in [(3, 1), (3, 4), (17, 0)] {
        let anchor = create_anchor(&branch, 0..key_count, quorum);
        assert!(describe_node(anchor.clone()).validate().is_err(), "{quorum} of {key_count}");
        assert!(node.reload(Vec::new(), anchor).is_err(), "{quorum} of {key_count}");
    }
}

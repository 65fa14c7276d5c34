//! What the orders have added to a node's anchor. It is in the data directory, since a config may be read-only.

use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::path::{Path, PathBuf};

use anyhow::Context;
use chainsync::config::{AnchorTable, Settings, replace_complete_file};
use chainsync::offline::rewind_anchored_store;
use chainsync::{Anchor, NodeHandle, read_toml_file};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "orders.toml";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct StoredOrders {
    /// The next start cuts the store back to this height. It becomes durable together with the
    /// checkpoint, so a node never runs with only one of both.
    pub(super) pending_rewind_height: Option<u64>,
    /// Whether the node had no commit above that height. The cut keeps those that follow
    /// the order, unless they contradict a checkpoint.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(super) keeps_commits: bool,
    /// Has only checkpoints and `revoked_height`.
    pub(super) anchor: AnchorTable,
}

fn get_path(settings: &Settings) -> PathBuf {
    settings.file.data_directory.join(FILE_NAME)
}

impl StoredOrders {
    /// Returns no orders if the data directory is inaccessible. That also keeps the store from opening,
    /// with a better message.
    pub(crate) fn load(settings: &Settings) -> anyhow::Result<Self> {
        match settings.file.data_directory.join(".").metadata() {
            Err(error) if matches!(error.kind(), PermissionDenied | NotADirectory) => {
                Ok(Self::default())
            }
            _ => Self::read_file(settings),
        }
    }

    /// Fails unless the file is read, or is known not to exist.
    pub(crate) fn read_file(settings: &Settings) -> anyhow::Result<Self> {
        let path = get_path(settings);
        match path.symlink_metadata() {
            Err(error) if error.kind() == NotFound => Ok(Self::default()),
            _ => Ok(read_toml_file(&path)?),
        }
    }

    /// Writes to the directory that `node` has locked, whatever is at its path by now.
    pub(super) fn save_in_node(
        &self,
        node: &NodeHandle,
        settings: &Settings,
    ) -> anyhow::Result<()> {
        let directory = node.control().reader().store.with(|store| store.get_directory().clone());
        let directory = directory.context("the node has ended")?;
        self.write_file(&directory.get_stable_path().join(FILE_NAME), settings)
    }

    fn save(&self, settings: &Settings) -> anyhow::Result<()> {
        self.write_file(&get_path(settings), settings)
    }

    fn write_file(&self, path: &Path, settings: &Settings) -> anyhow::Result<()> {
        replace_complete_file(path, &toml::to_string(self)?, 0o644)
            .with_context(|| format!("cannot write {}", get_path(settings).display()))
    }

    /// Returns the union of the orders and the anchor of `settings`.
    pub(crate) fn extend_anchor(&self, settings: &Settings) -> anyhow::Result<Anchor> {
        let mut anchor = settings.anchor.clone();
        self.anchor.add_to(&mut anchor, &*settings.definition.chain).with_context(|| {
            format!(
                "the ordered checkpoints, which are kept in {}, do not fit the config",
                get_path(settings).display()
            )
        })?;
        Ok(anchor)
    }

    /// Returns the height up to which the next start keeps the commits.
    pub(crate) fn get_kept_height(&self) -> u64 {
        self.pending_rewind_height.filter(|_| !self.keeps_commits).unwrap_or(u64::MAX)
    }

    /// Returns [`StoredOrders::extend_anchor`] for a command that relies on the store's commits. Fails
    /// while those may include blocks that an order has abandoned.
    pub(crate) fn load_applied_anchor(settings: &Settings) -> anyhow::Result<Anchor> {
        let orders = Self::load(settings)?;
        if let Some(height) = orders.pending_rewind_height {
            anyhow::bail!(
                "the node has not finished an ordered rewind to height {height}; start it first"
            );
        }
        orders.extend_anchor(settings)
    }

    /// Carries out a pending rewind of a stopped node. If it is interrupted, the next start repeats it.
    pub(crate) fn finish_rewind(&mut self, settings: &Settings) -> anyhow::Result<()> {
        let Some(height) = self.pending_rewind_height else { return Ok(()) };
        let (chain, paths) = (&*settings.definition.chain, settings.get_store_paths());
        let state = crate::offline::read_commit_state(chain, paths)?;
        let keeps_commits = self.keeps_commits
            && !crate::offline::has_contradicted_commit(
                chain,
                &self.extend_anchor(settings)?,
                paths,
            )?;
        let height = if keeps_commits { height.max(state.committed.height) } else { height };
        // A signer may have signed more blocks between the order and its stop.
        let signed_height = match settings.read_signing_key()? {
            Some(key) => state
                .signatures
                .iter()
                .find(|it| it.signer == key.public_key())
                .map_or(0, |it| it.block.height),
            None => state.committed.height,
        };
        let signed_height = signed_height.min(state.committed.height);
        if signed_height > height && !settings.anchor.signers.is_empty() {
            self.anchor.revoked_height = self.anchor.revoked_height.max(Some(signed_height));
            self.save(settings)?;
        }
        let height = height.min(state.committed.height.max(state.released.height));
        let rewind = rewind_anchored_store(chain, &self.extend_anchor(settings)?, paths, height)
            .with_context(|| {
                format!("cannot finish the rewind in {}", get_path(settings).display())
            })?;
        tracing::warn!(
            previous_height = rewind.previous.committed.height,
            committed_height = rewind.current.committed.height,
            "rewound on the operator's order"
        );
        (self.pending_rewind_height, self.keeps_commits) = (None, false);
        self.save(settings)
    }
}

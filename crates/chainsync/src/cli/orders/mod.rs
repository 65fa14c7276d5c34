//! The remedies that an operator sends to many nodes at once. See `journal/fleet-rewind.md`.

pub(super) mod command;
pub(super) mod execution;
pub(super) mod routes;
pub(super) mod stored;

use chainsync::config::Checkpoint;
use serde::{Deserialize, Serialize};

/// Each one is safe to repeat.
#[derive(Clone, Debug, clap::Subcommand, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(super) enum Order {
    /// Make each node read its config again, as SIGHUP does
    Reload,
    /// Make each node execute the blocks again that it has marked invalid
    ClearInvalidBlocks,
    /// Make each node stop waiting for a recorded chain. Check first that it is the wrong one
    RemoveChainRecord {
        /// The chain's tip, as the stall reason prints it
        #[arg(value_parser = super::chain_records::parse_tip)]
        tip: String,
    },
    /// Make each node trust a block, and refuse every chain without it. No commit is undone
    AddCheckpoint {
        /// The block
        #[arg(value_name = "HEIGHT:HASH", value_parser = parse_checkpoint)]
        checkpoint: Checkpoint,
    },
    /// Withdraw a checkpoint that add-checkpoint or rewind has added
    RemoveCheckpoint {
        /// The checkpoint's height
        height: u64,
    },
    /// Move each node to another chain, undoing its commits of the wrong one. List the signers too
    Rewind {
        /// The last block that both chains share
        #[arg(long)]
        height: u64,
        /// A block of the right chain above that height, which the wrong one lacks
        #[arg(long, value_name = "HEIGHT:HASH", value_parser = parse_checkpoint)]
        checkpoint: Checkpoint,
        /// The least new `anchor.revoked_height`, which the command finds by a dry run.
        #[arg(skip)]
        #[serde(default)]
        revoked_height: u64,
    },
}

fn parse_checkpoint(text: &str) -> Result<Checkpoint, &'static str> {
    let fields =
        text.split_once(':').and_then(|(height, hash)| Some((height.trim().parse().ok()?, hash)));
    let (height, hash) = fields.ok_or("expected a height, a colon and that block's hash")?;
    Ok(Checkpoint { height, hash: hash.trim().into(), total_bytes: None, snapshot: None })
}

/// The body of `POST /orders`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OrderRequest {
    order: Order,
    /// Has no default, so that no client changes a node by omission.
    pub(super) dry_run: bool,
}

/// The reply to `POST /orders`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct OrderReply {
    /// What the order changes. Empty if the node already complies.
    changes: Vec<String>,
    /// Whether the node restarts to finish the order.
    pub(super) restarts: bool,
    /// The node's `anchor.revoked_height` after a rewind.
    revoked_height: u64,
    /// If the node has the checkpoint's block, the height of a signed block that contradicts its chain.
    #[serde(default)]
    conflicting_height: u64,
    /// The node's public key, if it is one of the anchor's signers.
    signing_key: Option<String>,
    /// How many signers include one of every quorum.
    required_signer_count: usize,
}

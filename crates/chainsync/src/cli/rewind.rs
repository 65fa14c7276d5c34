//! `chainsync rewind`.

use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;

use chainsync::config::Settings;
use chainsync::offline::{Rewind, rewind_anchored_store};
use chainsync::{BuiltinExecutor, Ledger};

use super::ConfigArgument;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// The last block to keep; after a deep_fork stall, the height of the fork
    #[arg(long)]
    height: u64,
}

pub(super) fn rewind_node(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let settings = arguments.config.load_settings()?;
    let chain = &*settings.definition.chain;
    let paths = settings.get_store_paths();
    let rewind = rewind_anchored_store(chain, &settings.anchor, paths, arguments.height)?;
    let (previous_height, block) = (rewind.previous.committed.height, rewind.current.committed);
    let (height, hash) = (block.height, chain.format_hash(&block.hash));
    let mut output = io::stdout();
    writeln!(output, "rewound from height {previous_height} to height {height}, block {hash}")?;
    for step in list_next_steps(&settings, &rewind, arguments.height) {
        writeln!(output, "{step}")?;
    }
    Ok(ExitCode::SUCCESS)
}

fn has_builtin_state(data_directory: &Path) -> bool {
    BuiltinExecutor::has_saved_state(data_directory)
        || data_directory.join(Ledger::DIRECTORY_NAME).exists()
}

fn list_next_steps(settings: &Settings, rewind: &Rewind, height: u64) -> Vec<String> {
    let Rewind { previous, current, fork, is_executor_reset } = rewind;
    let pruned_height = current.first_body_height - 1;
    let mut steps = vec![if settings.file.sidecar {
        let fork_height = fork.map_or(height, |fork| fork.shared_height);
        // The record of an earlier rewind or cut has only a lower bound of the fork.
        let condition = match fork.is_some_and(|fork| fork.is_exact()) {
            true => String::new(),
            false => format!(" only if block {fork_height} is the last one that both chains share"),
        };
        format!(
            "full node: it keeps its blocks; if it is on the wrong chain, call invalidateblock on its \
             first wrong block before you start the node; that is `getblockhash {}`{condition}",
            fork_height + 1
        )
    } else if settings.file.executor_socket.is_some() {
        format!(
            "executor: roll your engine back to height {height} or lower before you start the \
             node; the node replays the blocks above the engine's height"
        )
    } else if *is_executor_reset {
        "executor: the built-in executor was reset, and will execute again from height 1".into()
    } else if has_builtin_state(&settings.file.data_directory) {
        "executor: the built-in executor is not above this height, and needs no change".into()
    } else {
        format!(
            "executor: no built-in executor has a saved state; if your executor keeps its own, roll \
             it back to height {height} or lower before you start the node"
        )
    }];
    if pruned_height > 0 {
        steps.push(format!(
            "pruning: a replay from below height {pruned_height} downloads the pruned blocks again"
        ));
    }
    for block in previous.invalid_blocks.iter().filter(|it| !current.invalid_blocks.contains(it)) {
        let hash = settings.definition.chain.format_hash(&block.hash);
        let advice = match settings.file.sidecar {
            true => {
                "if the full node was wrong to reject it, call reconsiderblock before the start"
            }
            false => "it will be executed again",
        };
        steps.push(format!(
            "invalid blocks: block {hash} at height {} is no longer marked invalid; {advice}",
            block.height
        ));
    }
    if let Some(fork) = fork.filter(|fork| fork.lacks_block(height)) {
        steps.push(format!(
            "fork: the chain with more work forks at height {}; rewind to that height to follow it",
            fork.shared_height
        ));
    }
    if let Some((checkpoint_height, _)) = settings.anchor.checkpoints.range(height + 1..).next() {
        steps.push(format!(
            "checkpoint: the node still refuses every chain without its checkpoint at height \
             {checkpoint_height}; if that is wrong, remove it from the config, or if an order has \
             added it, use `chainsync fleet rewind`"
        ));
    }
    if settings.file.signing_key_file.is_some() {
        steps.push(
            "signing: this node's signatures of the removed blocks stay valid; if they were of \
             the wrong chain, run `chainsync anchor keygen` and replace its key in every node's \
             anchor.signers, or run `chainsync fleet rewind` now and after any signer_conflict"
                .into(),
        );
    }
    steps
}

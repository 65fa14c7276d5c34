//! The `chainsync` command with a ledger that has no parallel stage, to measure what that gains.
//!
//! It prepares each batch in a parallel loop inside `execute`, or with `RAYON_NUM_THREADS=1` on the
//! executor's own thread. `docs/performance.md` has the commands.

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use chainsync::config::{ChainCatalog, ChainDefinition, ConfigFile};
use chainsync::{Acknowledgement, Block, BlockId, Executor, ExecutorError, Ledger, read_toml_file};
use chainsync_native::NativeChain;

struct InlineLedger(Ledger);

impl Executor for InlineLedger {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        self.0.start()
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        let stage = self.0.get_parallel_stage().expect("the ledger has a parallel stage");
        let prepared = stage.prepare_inline(blocks, rayon::current_num_threads());
        loop {
            // The ledger takes no block while it waits for a save.
            let acknowledgement = prepared.execute(&mut self.0, true)?;
            if blocks.last().is_none_or(|last| last.height == acknowledgement.received_height) {
                return Ok(acknowledgement);
            }
        }
    }

    fn max_descriptor_count(&self) -> usize {
        self.0.max_descriptor_count()
    }

    fn stop(&mut self) -> Result<(), ExecutorError> {
        self.0.stop()
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let config_path = std::env::args().skip_while(|argument| argument != "--config").nth(1);
    let config_path = config_path.context("expected the arguments --config FILE")?;
    let ConfigFile { chain: name, .. } = read_toml_file(Path::new(&config_path))?;
    let spec_path = Path::new(&config_path).with_file_name(&name);
    let chain = Arc::new(NativeChain::new(read_toml_file(&spec_path)?)?);
    chain.spec().ledger.with_context(|| format!("the chain spec {name} has no [ledger] table"))?;
    // A name in the catalog takes precedence over the file of that name.
    let definition = ChainDefinition::new(&name, chain.clone(), move |directory| {
        let ledger = Ledger::new(&chain, directory, Ledger::DEFAULT_MEMORY_BYTES);
        InlineLedger(ledger.expect("the spec has a ledger"))
    });
    Ok(chainsync::cli::run_command(std::env::args_os(), &ChainCatalog(vec![definition])))
}

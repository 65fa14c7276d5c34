//! Lists and removes the chain records in a store.

use chainsync_core::{Chain, ChainSummary};
use chainsync_store::Access;

use super::{OfflineError, StorePaths, open_store, open_store_for_edit};

/// Lists the recorded chains of a stopped node, the heaviest first.
pub fn list_chain_records<'a>(
    chain: &dyn Chain,
    paths: impl Into<StorePaths<'a>>,
) -> Result<Vec<ChainSummary>, OfflineError> {
    Ok(open_store(chain, paths, Access::ReadOnly)?.0.list_recorded_chains()?)
}

/// Returns those of `records` for which [`ChainSummary::format_tip`] gives `tip`, and at least one.
pub fn select_chain_records(
    chain: &dyn Chain,
    mut records: Vec<ChainSummary>,
    tip: &str,
) -> Result<Vec<ChainSummary>, OfflineError> {
    let expected = tip.trim().to_ascii_lowercase();
    records.retain(|record| record.format_tip(chain) == expected.trim_start_matches("0x"));
    if records.is_empty() { Err(OfflineError::UnknownTip { tip: tip.into() }) } else { Ok(records) }
}

/// Makes a stopped node abandon the recorded chain that ends at `tip`, and returns its records.
pub fn remove_chain_record<'a>(
    chain: &dyn Chain,
    paths: impl Into<StorePaths<'a>>,
    tip: &str,
) -> Result<Vec<ChainSummary>, OfflineError> {
    let paths = paths.into();
    // Opening for writing would create a store at a mistyped path, and convert an old one.
    let removed = select_chain_records(chain, list_chain_records(chain, paths)?, tip)?;
    let store = open_store_for_edit(chain, paths)?;
    let state = &mut store.get_commit_state();
    state.chain_records.retain(|record| record.tip != removed[0].tip);
    // A saved spool of that chain would record it again.
    state.records_epoch += 1;
    // A signer would otherwise take its stored headers for those of an unknown source.
    if removed[0].tip.is_some_and(|tip| tip.height == removed[0].fork.shared_height) {
        state.signer.unsourced_work.get_or_insert(removed[0].work);
    }
    store.commit(state)?;
    Ok(removed)
}

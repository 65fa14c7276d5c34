//! Checks consecutive headers against their ancestors.

use chainsync_core::{Ancestor, BlockHash, Chain, HeaderRecord, Work};

/// The end of a sequence of headers. The default knows no ancestor.
#[derive(Debug, Default)]
pub(super) struct Context {
    /// Hash and total work of the last header.
    pub(super) parent: Option<(BlockHash, Work)>,
    ancestors: Vec<Ancestor>,
}

impl Context {
    /// Appends `record` at `height`, and applies each rule whose ancestors are all known.
    pub(super) fn append_header(
        &mut self,
        chain: &dyn Chain,
        height: u64,
        record: HeaderRecord<'_>,
    ) -> Result<(), String> {
        let fields = chain.parse_header(record.header);
        let depth = chain.context_depth();
        let parent = self.parent.replace((record.hash, record.total_work));
        let first_index = self.ancestors.len().checked_sub(height.min(depth as u64) as usize);
        let result = if parent.is_some_and(|(hash, _)| hash != fields.parent) {
            Err("the header does not link to its predecessor".to_owned())
        } else if let Some(first_index) = first_index.filter(|_| height > 0) {
            let ancestors = &self.ancestors[first_index..];
            chain.check_context(height, record.header, ancestors).map_err(|error| error.to_string())
        } else {
            Ok(())
        };
        if self.ancestors.len() >= 2 * depth {
            self.ancestors.drain(..self.ancestors.len() - depth);
        }
        self.ancestors.push(fields.into());
        result
    }
}

/// Checks the rules that need no ancestor, and returns the work of `header`.
pub(super) fn check_work(
    chain: &dyn Chain,
    header: &[u8],
    hash: &BlockHash,
) -> Result<Work, String> {
    chain.check_header(header, hash).map_err(|error| error.to_string())?;
    Ok(chain.compute_work(chain.parse_header(header).difficulty))
}

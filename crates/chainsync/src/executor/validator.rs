//! The verdict of the built-in executor, which needs no state.

use std::fmt;
use std::sync::Arc;

use chainsync_core::BlockId;

use crate::bodies::Bodies;

type ValidateBody = dyn Fn(&[u8]) -> Result<(), String> + Send + Sync;

/// Tells from a body alone whether the executor will reject it, and why.
#[derive(Clone)]
pub(crate) struct BodyValidator(pub(crate) Arc<ValidateBody>);

impl fmt::Debug for BodyValidator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("BodyValidator").finish_non_exhaustive()
    }
}

impl BodyValidator {
    /// Returns the first invalid block of `bodies`, and the reason. A decoded body is valid.
    pub(crate) fn find_invalid_block(&self, bodies: &Bodies) -> Option<(BlockId, String)> {
        (bodies.first_height..=bodies.last_height())
            .filter(|height| bodies.get_decoded(*height).is_none())
            .map(|height| bodies.get_block(height))
            .find_map(|block| Some((block.id(), (self.0)(block.body).err()?)))
    }
}

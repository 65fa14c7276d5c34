//! Targets, work and retargeting.

use bitcoin::{CompactTarget, Target};
use chainsync_core::{Ancestor, Work};

use crate::Preset;

/// Number of blocks between difficulty changes.
pub(crate) const RETARGET_INTERVAL: u64 = 2016;

/// Decodes `bits`. Returns `None` for a target that is zero, negative, overflowing or not in its
/// canonical form, none of which retargeting produces.
pub(crate) fn decode_target(bits: u64) -> Option<Target> {
    let bits = u32::try_from(bits).ok().filter(|bits| bits >> 24 <= 32)?;
    let compact = CompactTarget::from_consensus(bits);
    let target = Target::from_compact(compact);
    (target != Target::ZERO && target.to_compact_lossy() == compact).then_some(target)
}

/// Computes 2^256 / (target + 1); 1 if `bits` is invalid.
pub(crate) fn compute_work(bits: u64) -> Work {
    decode_target(bits).map_or(Work::ONE, |target| {
        let target = Work::from_le_bytes(target.to_le_bytes());
        !target / (target + Work::ONE) + Work::ONE
    })
}

/// Computes the `bits` that the header at `height` with `timestamp` must have. `ancestors` ends
/// with its parent and covers at least the parent's retarget period.
pub(crate) fn compute_next_bits(
    preset: &Preset,
    height: u64,
    timestamp: u64,
    ancestors: &[Ancestor],
) -> u64 {
    let params = preset.params;
    let get_limit_bits = || params.max_attainable_target.to_compact_lossy().to_consensus().into();
    let Some(parent) = ancestors.last() else { return get_limit_bits() };
    if params.no_pow_retargeting {
        return parent.difficulty;
    }
    let period_length = (height.saturating_sub(1) % RETARGET_INTERVAL) as usize + 1;
    let period_start = ancestors[ancestors.len().saturating_sub(period_length)];
    if height.is_multiple_of(RETARGET_INTERVAL) {
        let base = if preset.enforces_bip94 { &period_start } else { parent };
        let base = CompactTarget::from_consensus(base.difficulty as u32);
        let timespan = parent.timestamp.saturating_sub(period_start.timestamp);
        CompactTarget::from_next_work_required(base, timespan, params).to_consensus().into()
    } else if !params.allow_min_difficulty_blocks {
        parent.difficulty
    } else if timestamp > parent.timestamp + 2 * params.pow_target_spacing {
        get_limit_bits()
    } else {
        // The rule is the last value in the period that is not the minimum. In a valid chain that
        // is the value of the period's first block, which never uses the exception.
        period_start.difficulty
    }
}

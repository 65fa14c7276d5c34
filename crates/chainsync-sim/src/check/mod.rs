//! The rules that every simulated node must follow, and the checkers that enforce them.

mod follower;
mod liveness;
mod resources;
mod safety;
#[cfg(test)]
mod tests;

pub(crate) use self::liveness::{ProgressChecker, check_bans, check_status};
pub(crate) use self::resources::{
    PruningDeadline, check_body_request, check_disk_usage, check_memory, check_request_count,
};
pub(crate) use self::safety::{SafetyChecker, check_execution, check_limit, check_signatures};

/// A property that the simulator checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// The committed height never decreases, also across restarts.
    CommitRegression,
    /// A block is reported only once it is executed and durable, with its commit record.
    CommitDurability,
    /// Nothing is released or committed above the commit limit.
    CommitLimit,
    /// Only blocks of the honest chain are committed.
    ForgedCommit,
    /// The main log is one chain of valid headers with their true total work.
    MainLog,
    /// The executor gets each block once, after its parent.
    ExecutorOrder,
    /// A block and its branch are durable before the executor gets it.
    DurableBeforeExecute,
    /// No body is pruned that retention or the executor still needs.
    Pruning,
    /// Every buffer is covered by a reservation, and reservations fit the budget.
    MemoryBudget,
    /// Memory is returned when its request or peer is gone.
    ReservationLeak,
    /// Staged bodies and spooled headers stay within their quotas.
    DiskQuota,
    /// Requests stay within the limits of the protocol.
    RequestLimits,
    /// With one honest, adequately fast peer, the committed height advances within 30 s.
    Progress,
    /// The link is not idle while honest peers have missing blocks. Checked in scenarios only.
    IdleLink,
    /// No honest peer is banned.
    HonestBan,
    /// The reported state is true: a stall is named, and `synced` needs the tip.
    Status,
    /// `Coordinator::check_invariants` holds.
    Invariant,
    /// The coordinator keeps its contracts with the driver and the store, and does not abort.
    Contract,
    /// The coordinator does not panic.
    Panic,
}

/// A broken rule, with its evidence.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{rule:?}: {evidence}")]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// The values that break it.
    pub evidence: String,
}

/// The result of a check.
pub(crate) type Verdict<T = ()> = Result<T, Violation>;

/// Returns a violation of `$rule` with formatted evidence unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $rule:ident, $($evidence:tt)+) => {{
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            let rule = $crate::check::Rule::$rule;
            return Err($crate::check::Violation { rule, evidence: format!($($evidence)+) }.into());
        }
    }};
}
pub(crate) use require;

//! What one node does on an order.

use std::pin::Pin;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use chainsync::config::{AnchorTable, Checkpoint};
use chainsync::offline::select_chain_records;
use chainsync::{Anchor, BlockHash, BlockId, ReadError, Reload};
use chainsync_core::{ChainSummary, StallReason, Status};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::stored::StoredOrders;
use super::{Order, OrderReply, OrderRequest};
use crate::cli::daemon::Daemon;

const STORE_FAULT: &str = "the store is unavailable, so the change may not be durable; try again";
const DURABILITY_TIMEOUT: Duration = Duration::from_secs(5);

/// Applies a change of the store when it is first polled, and returns whether that became durable.
type Removal = Pin<Box<dyn Future<Output = bool> + Send>>;

/// Answers through `sender`, and returns whether the node must restart. A task waits for a commit
/// record, because only a later reload may make that possible.
pub(in crate::cli) async fn execute_order(
    daemon: &mut Daemon,
    request: OrderRequest,
    sender: oneshot::Sender<anyhow::Result<OrderReply>>,
) -> bool {
    let is_dry_run = request.dry_run;
    match apply_order(daemon, request).await {
        Ok((reply, Some(removal))) if !is_dry_run => {
            tokio::spawn(async move {
                let is_durable = timeout(DURABILITY_TIMEOUT, removal).await == Ok(true);
                sender.send(is_durable.then_some(reply).context(STORE_FAULT)).ok();
            });
            false
        }
        result => {
            let restarts = result.as_ref().is_ok_and(|(reply, _)| reply.restarts && !is_dry_run);
            sender.send(result.map(|(reply, _)| reply)).ok();
            restarts
        }
    }
}

async fn apply_order(
    daemon: &mut Daemon,
    request: OrderRequest,
) -> anyhow::Result<(OrderReply, Option<Removal>)> {
    let OrderRequest { order, dry_run } = request;
    let (node, mut orders) = (daemon.node.clone(), daemon.orders.clone());
    let (status, chain) = (node.get_status().sync, &**node.chain());
    let (mut reply, mut removal) = (OrderReply::default(), None::<Removal>);
    match &order {
        Order::Reload => reply.changes = daemon.reload_config(dry_run).await?,
        Order::ClearInvalidBlocks => {
            let describe_mark = |block: &BlockId| {
                format!(
                    "clear the mark of block {}:{}",
                    block.height,
                    chain.format_hash(&block.hash)
                )
            };
            reply.changes.extend(status.invalid_blocks.iter().map(describe_mark));
            let node = node.clone();
            removal = Some(Box::pin(async move { node.clear_invalid_blocks_durably().await }));
        }
        Order::RemoveChainRecord { tip } => {
            if let Ok(records) = select_chain_records(chain, status.chain_records, tip) {
                reply
                    .changes
                    .push(format!("remove the record of a chain with work {:#x}", records[0].work));
                let (node, tip) = (node.clone(), records[0].tip);
                removal = Some(Box::pin(async move { node.remove_chain_record(tip).await }));
            }
        }
        Order::AddCheckpoint { checkpoint } => {
            let block = parse_block(daemon, checkpoint)?;
            if node.get_anchor().checkpoints.get(&block.height) != Some(&block.hash) {
                orders.anchor.checkpoints.push(checkpoint.clone());
                reply.changes.push(match read_hash(daemon, block.height).await? {
                    Some(hash) if hash == block.hash => "add a checkpoint of its own chain".into(),
                    Some(_) => {
                        "add a checkpoint, and leave its chain, which lacks that block".into()
                    }
                    None => "add a checkpoint above its headers, and wait for that block".into(),
                });
            }
        }
        Order::RemoveCheckpoint { height } => {
            let removed = orders.anchor.checkpoints.extract_if(.., |it| it.height == *height);
            reply
                .changes
                .extend(removed.map(|it| format!("remove the checkpoint {height}:{}", it.hash)));
            ensure!(
                !reply.changes.is_empty() || !node.get_anchor().checkpoints.contains_key(height),
                "the checkpoint at height {height} is in the config; remove it there, and reload"
            );
        }
        Order::Rewind { height, checkpoint, revoked_height } => {
            reply = plan_rewind(daemon, &mut orders, *height, checkpoint, *revoked_height).await?;
        }
    }
    if reply.restarts {
        prepare_restart(daemon, &orders, dry_run).await?;
    } else if orders != daemon.orders {
        replace_orders(daemon, orders, dry_run).await?;
    }
    if !dry_run && !reply.changes.is_empty() {
        tracing::warn!(?order, changes = reply.changes.join("; "), "accepted an order");
    }
    Ok((reply, removal))
}

/// Stores `orders`, which the next start finishes.
async fn prepare_restart(
    daemon: &Daemon,
    orders: &StoredOrders,
    dry_run: bool,
) -> anyhow::Result<()> {
    // The restart reads the config again, and must not fail on it.
    let loaded = daemon.load_config()?;
    orders.extend_anchor(&loaded)?;
    if !dry_run {
        orders.save_in_node(&daemon.node, &daemon.settings)?;
    }
    Ok(())
}

/// Applies `orders` to the running node, and then stores them. So no start refuses the stored ones.
async fn replace_orders(
    daemon: &mut Daemon,
    orders: StoredOrders,
    is_dry_run: bool,
) -> anyhow::Result<()> {
    let (previous, anchor) = (daemon.node.get_anchor(), orders.extend_anchor(&daemon.settings)?);
    daemon.apply_reload(Reload::default(), anchor, is_dry_run).await?;
    if is_dry_run {
        return Ok(());
    }
    if let Err(error) = orders.save_in_node(&daemon.node, &daemon.settings) {
        daemon.apply_reload(Reload::default(), (*previous).clone(), false).await?;
        return Err(error);
    }
    daemon.orders = orders;
    Ok(())
}

fn parse_block(daemon: &Daemon, checkpoint: &Checkpoint) -> anyhow::Result<BlockId> {
    let table = AnchorTable { checkpoints: vec![checkpoint.clone()], ..AnchorTable::default() };
    let anchor = table.to_anchor(&**daemon.node.chain())?;
    Ok(BlockId { height: checkpoint.height, hash: anchor.checkpoints[&checkpoint.height] })
}

/// Returns `None` if the node's chain ends below `height`.
async fn read_hash(daemon: &Daemon, height: u64) -> anyhow::Result<Option<BlockHash>> {
    match daemon.node.run_reads(move |node| node.read_header(height)).await? {
        Err(ReadError::NotFound { .. }) => Ok(None),
        result => Ok(Some(
            result.with_context(|| format!("cannot read the header at height {height}"))?.id.hash,
        )),
    }
}

/// Whether `block`, which the node's chain lacks, is proven to exclude a committed block.
fn contradicts_commits(status: &Status, block: BlockId) -> bool {
    let committed_height = status.committed.height;
    let is_proof = |chain: &ChainSummary| {
        [chain.tip, chain.differing_block].contains(&Some(block))
            && chain.fork.lacks_block(committed_height)
    };
    block.height <= committed_height || status.chain_records.iter().any(is_proof)
}

/// Returns the highest commit above `fork_height` that a quorum may have signed, or 0. A signer's
/// commits need no signature, and a deceived one signs none of them.
fn find_signed_height(status: &Status, fork_height: u64) -> u64 {
    let signers = &status.signers;
    let own =
        signers.signers.iter().find(|it| Some(&it.public_key) == signers.signing_key.as_ref());
    let height = match signers.signing_key {
        Some(_) => own.map_or(0, |it| it.signed_height).min(status.committed.height),
        None => status.committed.height,
    };
    if height > fork_height { height } else { 0 }
}

/// Returns the highest block of a signer conflict that the node's chain lacks, or 0.
async fn find_conflicting_height(daemon: &Daemon, status: &Status) -> anyhow::Result<u64> {
    let Some(StallReason::SignerConflict { height, hash, other_height, other_hash }) =
        &status.stall_reason
    else {
        return Ok(0);
    };
    let mut max_height = 0;
    for (&height, hash) in [(height, hash), (other_height, other_hash)] {
        let own_hash = read_hash(daemon, height).await?;
        if own_hash.is_none_or(|it| daemon.node.chain().format_hash(&it) != *hash) {
            max_height = max_height.max(height);
        }
    }
    Ok(max_height)
}

/// Returns the height of the first checkpoint of `anchor` above `height`, if the node's chain has it.
async fn find_own_checkpoint(
    daemon: &Daemon,
    anchor: &Anchor,
    height: u64,
) -> anyhow::Result<Option<u64>> {
    let Some((&height, &hash)) = anchor.checkpoints.range(height + 1..).next() else {
        return Ok(None);
    };
    Ok((read_hash(daemon, height).await? == Some(hash)).then_some(height))
}

/// Fails unless a node whose chain lacks `block` may be cut back to `height`, and can then follow that block.
/// `config_height` is that of a checkpoint of the config on its chain, above `height`.
fn check_rewind(
    status: &Status,
    height: u64,
    block: BlockId,
    config_height: Option<u64>,
) -> anyhow::Result<()> {
    ensure!(
        status.committed.height <= height || contradicts_commits(status, block),
        "nothing proves that its commits up to height {} are off the checkpoint's chain; \
             repeat the order with a checkpoint at height {}",
        status.committed.height,
        height + 1
    );
    if let Some(other_height) = config_height {
        bail!(
            "the config has a checkpoint of the abandoned chain at height {other_height}; remove it, and reload"
        );
    }
    Ok(())
}

/// Adds a rewind to `orders`. A node that is on the chain of `checkpoint`, or waits for it with no
/// commit above `height`, loses nothing: so a repeated order changes only the nodes that missed it.
async fn plan_rewind(
    daemon: &Daemon,
    orders: &mut StoredOrders,
    height: u64,
    checkpoint: &Checkpoint,
    mut revoked_height: u64,
) -> anyhow::Result<OrderReply> {
    let block = parse_block(daemon, checkpoint)?;
    ensure!(
        block.height > height,
        "the checkpoint's height {} must be above --height {height}",
        block.height
    );
    let (anchor, status) = (daemon.node.get_anchor(), daemon.node.get_status().sync);
    let has_checkpoint = anchor.checkpoints.get(&block.height) == Some(&block.hash);
    let has_later_commits = status.committed.height > height;
    // The right chain may arrive between two reads. Its checkpoints would look stale if `block` were read first.
    let config_height = find_own_checkpoint(daemon, &daemon.settings.anchor, height).await;
    let checkpoint_height = find_own_checkpoint(daemon, &anchor, height).await;
    let hash = read_hash(daemon, block.height).await?;
    let (is_on_chain, mut changes) = (hash == Some(block.hash), Vec::new());
    if !is_on_chain {
        check_rewind(&status, height, block, config_height?)?;
    }
    let has_stale_checkpoint = !is_on_chain && checkpoint_height?.is_some();
    let restarts = !is_on_chain && (has_later_commits || !has_checkpoint || has_stale_checkpoint);
    if restarts {
        (orders.pending_rewind_height, orders.keeps_commits) = (Some(height), !has_later_commits);
        let removed = orders.anchor.checkpoints.extract_if(.., |it| it.height > height);
        let removed = removed.filter(|it| !has_checkpoint || it.height != block.height);
        changes.extend(removed.map(|it| format!("remove the checkpoint at height {}", it.height)));
        if has_later_commits {
            revoked_height = revoked_height.max(find_signed_height(&status, height));
            changes.push(format!(
                "undo the commits from {} down to {height}",
                status.committed.height
            ));
            changes.extend(describe_manual_step(daemon, height));
        }
    }
    if restarts || !has_checkpoint {
        orders.anchor.checkpoints.push(checkpoint.clone());
        changes.push(
            if restarts { "restart with the checkpoint" } else { "add the checkpoint" }.into(),
        );
    }
    if anchor.signers.is_empty() {
        return Ok(OrderReply { changes, restarts, ..OrderReply::default() });
    }
    if revoked_height > anchor.revoked_height {
        orders.anchor.revoked_height = Some(revoked_height);
        changes.push(format!("revoke the signatures up to {revoked_height}"));
    }
    let is_listed = |key: &String| anchor.signers.iter().any(|it| it.to_string() == *key);
    Ok(OrderReply {
        changes,
        restarts,
        revoked_height: revoked_height.max(anchor.revoked_height),
        conflicting_height: if is_on_chain {
            find_conflicting_height(daemon, &status).await?
        } else {
            0
        },
        signing_key: status.signers.signing_key.filter(is_listed),
        required_signer_count: anchor.signers.len() + 1 - anchor.get_quorum(),
    })
}

/// The node cannot undo what another program has stored.
fn describe_manual_step(daemon: &Daemon, height: u64) -> Option<String> {
    let has_engine = daemon.settings.file.executor_socket.is_some();
    has_engine.then(|| format!("wait until you roll its engine back to {height} or lower"))
}

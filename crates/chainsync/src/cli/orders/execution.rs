//! What one node does on an order.

use anyhow::{Context, ensure};
use chainsync::config::{AnchorTable, Checkpoint};
use chainsync::offline::select_chain_records;
use chainsync::{BlockHash, BlockId, ReadError};

use super::stored::StoredOrders;
use super::{Order, OrderReply, OrderRequest};
use crate::cli::daemon::Daemon;

const STORE_FAULT: &str = "the store is unavailable, so the change may not be durable; try again";

pub(in crate::cli) async fn execute_order(
    daemon: &mut Daemon,
    request: OrderRequest,
) -> anyhow::Result<OrderReply> {
    let OrderRequest { order, dry_run } = request;
    let (node, mut orders) = (daemon.node.clone(), daemon.orders.clone());
    let (status, chain) = (node.get_status().sync, &**node.chain());
    let mut reply = OrderReply::default();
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
            ensure!(dry_run || node.clear_invalid_blocks_durably().await, STORE_FAULT);
        }
        Order::RemoveChainRecord { tip } => {
            if let Ok(records) = select_chain_records(chain, status.chain_records, tip) {
                reply
                    .changes
                    .push(format!("remove the record of a chain with work {:#x}", records[0].work));
                ensure!(dry_run || node.remove_chain_record(records[0].tip).await, STORE_FAULT);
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
        // The restart reads the config again, and must not fail on it.
        let loaded = daemon.load_config()?;
        orders.extend_anchor(&loaded)?;
        if !dry_run {
            orders.save(&daemon.settings)?;
        }
    } else if orders != daemon.orders {
        replace_orders(daemon, orders, dry_run).await?;
    }
    if !dry_run && !reply.changes.is_empty() {
        tracing::warn!(?order, changes = reply.changes.join("; "), "accepted an order");
    }
    Ok(reply)
}

/// Applies `orders` to the running node, and then stores them. So no start refuses the stored ones.
async fn replace_orders(
    daemon: &mut Daemon,
    orders: StoredOrders,
    is_dry_run: bool,
) -> anyhow::Result<()> {
    let (previous, anchor) = (daemon.node.get_anchor(), orders.extend_anchor(&daemon.settings)?);
    let peers = daemon.settings.file.peers.clone();
    daemon.apply_anchor(peers.clone(), anchor, is_dry_run).await?;
    if is_dry_run {
        return Ok(());
    }
    if let Err(error) = orders.save(&daemon.settings) {
        daemon.apply_anchor(peers, (*previous).clone(), false).await?;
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
    let hash = read_hash(daemon, block.height).await?;
    let restarts = hash != Some(block.hash) && (has_later_commits || !has_checkpoint);
    let mut changes = Vec::new();
    if restarts {
        for (&other_height, &other_hash) in
            daemon.settings.anchor.checkpoints.range(block.height..).take(1)
        {
            ensure!(
                read_hash(daemon, other_height).await? != Some(other_hash),
                "the config has a checkpoint of the abandoned chain at height {other_height}; remove it, and reload"
            );
        }
        orders.pending_rewind_height = Some(height);
        let removed = orders.anchor.checkpoints.extract_if(.., |it| it.height > height);
        let removed = removed.filter(|it| !has_checkpoint || it.height != block.height);
        changes.extend(removed.map(|it| format!("remove the checkpoint at height {}", it.height)));
        if has_later_commits {
            revoked_height = revoked_height.max(status.committed.height);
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
        signing_key: status.signers.signing_key.filter(is_listed),
        required_signer_count: anchor.signers.len() + 1 - anchor.get_quorum(),
    })
}

/// The node cannot undo what another program has stored.
fn describe_manual_step(daemon: &Daemon, height: u64) -> Option<String> {
    let has_engine = daemon.settings.file.executor_socket.is_some();
    has_engine.then(|| format!("wait until you roll its engine back to {height} or lower"))
}

//! The `chainsync fleet` commands that send an order to a list of nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use chainsync::units::TimeSpan;
use clap::{ArgMatches, Command};
use rayon::ThreadPool;
use rayon::prelude::*;
use ureq::http::StatusCode;

use super::{Order, OrderReply, OrderRequest};
use crate::cli::client::{Client, Refusal};
use crate::cli::format::format_table;
use crate::cli::node_list::{NodeList, create_pool};

/// How long a node may take to stop, cut its store and start.
const RESTART_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
pub(in crate::cli) struct Options {
    #[command(flatten)]
    pub(in crate::cli) nodes: NodeList,
    /// Print what each node would change, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// How long to wait for each reply
    #[arg(long, value_name = "DURATION", default_value = "15s")]
    timeout: TimeSpan,
}

/// An order with its options, as a subcommand.
#[derive(Debug)]
pub(in crate::cli) struct OrderCommand {
    order: Order,
    pub(in crate::cli) options: Box<Options>,
}

impl clap::FromArgMatches for OrderCommand {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let order = Order::from_arg_matches(matches)?;
        let (_, matches) = matches.subcommand().expect("an order has been parsed");
        Ok(Self { order, options: Box::new(Options::from_arg_matches(matches)?) })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|command| *self = command)
    }
}

impl clap::Subcommand for OrderCommand {
    fn augment_subcommands(command: Command) -> Command {
        let orders = Order::augment_subcommands(Command::new("orders"));
        command.subcommands(
            orders.get_subcommands().cloned().map(<Options as clap::Args>::augment_args),
        )
    }

    fn augment_subcommands_for_update(command: Command) -> Command {
        Self::augment_subcommands(command)
    }

    fn has_subcommand(name: &str) -> bool {
        Order::has_subcommand(name)
    }
}

/// What one node has answered so far.
struct Row {
    address: String,
    result: anyhow::Result<OrderReply>,
}

struct Fleet {
    client: Client,
    pool: ThreadPool,
    rows: Vec<Row>,
}

impl Fleet {
    /// Sends `order` to each node that has not failed and that `is_selected`.
    fn send_order(&mut self, order: &Order, dry_run: bool, is_selected: fn(&OrderReply) -> bool) {
        let request = OrderRequest { order: order.clone(), dry_run };
        let update_row = |row: &mut Row| {
            if row.result.as_ref().is_ok_and(is_selected) {
                row.result = send_request(&self.client, &row.address, &request);
            }
        };
        self.pool.install(|| self.rows.par_iter_mut().with_max_len(1).for_each(update_row));
    }

    fn iter_replies(&self) -> impl Iterator<Item = &OrderReply> {
        self.rows.iter().filter_map(|row| row.result.as_ref().ok())
    }

    fn count_required_signers(&self) -> usize {
        self.iter_replies().map(|it| it.required_signer_count).max().unwrap_or(0)
    }

    /// Returns the height of a signed block that one signer of every quorum has left, or 0. Fewer
    /// signers that contradict it may be the wrong ones.
    fn find_abandoned_height(&self) -> u64 {
        let signers = self
            .iter_replies()
            .filter_map(|it| Some((it.signing_key.as_ref()?, it.conflicting_height)));
        let mut heights = Vec::from_iter(BTreeMap::from_iter(signers).into_values());
        heights.sort_unstable();
        heights.into_iter().nth_back(self.count_required_signers().saturating_sub(1)).unwrap_or(0)
    }

    /// Sends the rewind `order` until all selected nodes report the `revoked_height` that it has.
    fn send_rewind(
        &mut self,
        order: &mut Order,
        dry_run: bool,
        is_selected: fn(&OrderReply) -> bool,
    ) {
        loop {
            self.send_order(order, dry_run, is_selected);
            let max_height =
                self.iter_replies().map(|reply| reply.revoked_height).max().unwrap_or(0);
            let max_height = max_height.max(self.find_abandoned_height());
            match order {
                Order::Rewind { revoked_height, .. } if *revoked_height < max_height => {
                    *revoked_height = max_height
                }
                _ => return,
            }
        }
    }

    /// One signer of every quorum bounds the height that a quorum has signed.
    fn check_signers(&self) -> anyhow::Result<()> {
        let keys =
            BTreeSet::from_iter(self.iter_replies().filter_map(|it| it.signing_key.as_ref()));
        let required_count = self.count_required_signers();
        ensure!(
            keys.len() >= required_count,
            "a rewind needs {required_count} signers, and {} accept it; list the signers too, and start those that are down",
            keys.len()
        );
        Ok(())
    }

    /// Also returns whether each change was attempted. The rows keep the changes of the dry run.
    fn rewind_nodes(&mut self, mut order: Order, dry_run: bool) -> (bool, anyhow::Result<()>) {
        self.send_rewind(&mut order, true, |_| true);
        let result = self.check_signers();
        if dry_run || result.is_err() {
            return (false, result);
        }
        let plans = Vec::from_iter(self.rows.iter().map(|row| row.result.as_ref().ok().cloned()));
        // Signers may sign until they stop, so they go first.
        self.send_rewind(&mut order, false, |reply| reply.signing_key.is_some());
        self.send_rewind(&mut order, false, |_| true);
        for (row, plan) in self.rows.iter_mut().zip(plans) {
            if let (Ok(reply), Some(plan)) = (&mut row.result, plan) {
                reply.changes = plan.changes;
            }
        }
        (true, self.check_signers())
    }
}

/// Repeats a rewind until the node has finished it. A node that restarts may not deliver its reply.
fn send_request(
    client: &Client,
    address: &str,
    request: &OrderRequest,
) -> anyhow::Result<OrderReply> {
    let may_restart = matches!(request.order, Order::Rewind { .. }) && !request.dry_run;
    let deadline = Instant::now() + RESTART_TIMEOUT;
    loop {
        let result = client.post_json::<OrderReply>(address, "/orders", request);
        let status =
            result.as_ref().err().and_then(|it| it.downcast_ref()).map(|it: &Refusal| it.status);
        let error = match result {
            Err(_) if status == Some(StatusCode::NOT_FOUND) => {
                return Err(anyhow!("its release takes no orders; upgrade it"));
            }
            Ok(reply) if may_restart && reply.restarts => anyhow!("the rewind is still pending"),
            Err(error) if may_restart && status.is_none_or(|it| it.is_server_error()) => error,
            result => return result,
        };
        if Instant::now() >= deadline {
            return Err(error)
                .context(format!("it has not returned within {RESTART_TIMEOUT:?}; read its log"));
        }
        std::thread::sleep(RETRY_DELAY);
    }
}

pub(in crate::cli) fn send_to_nodes(command: OrderCommand) -> anyhow::Result<ExitCode> {
    let OrderCommand { order, options } = command;
    let (client, addresses) = options.nodes.create_client(options.timeout.0)?;
    let rows = Vec::from_iter(
        addresses.into_iter().map(|address| Row { address, result: Ok(OrderReply::default()) }),
    );
    let mut fleet = Fleet { client, pool: create_pool(rows.len())?, rows };
    let (is_executed, result) = match order {
        Order::Rewind { .. } => fleet.rewind_nodes(order, options.dry_run),
        _ => {
            fleet.send_order(&order, options.dry_run, |_| true);
            (!options.dry_run, Ok(()))
        }
    };
    io::stdout().write_all(format_results(&fleet.rows, is_executed).as_bytes())?;
    result?;
    let has_failure = fleet.rows.iter().any(|row| row.result.is_err());
    Ok(if has_failure { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// The failures are last, beside the summary.
fn format_results(rows: &[Row], is_executed: bool) -> String {
    let outcomes = ["unchanged", if is_executed { "changed" } else { "would change" }, "failed"];
    let mut cells = Vec::from_iter(rows.iter().map(|Row { address, result }| match result {
        Ok(reply) => (usize::from(!reply.changes.is_empty()), address, reply.changes.join("; ")),
        Err(error) => (2, address, format!("{error:#}")),
    }));
    cells.sort_by_key(|(index, ..)| *index);
    let counts = outcomes.iter().enumerate().map(|(index, outcome)| {
        format!("{} {outcome}", cells.iter().filter(|it| it.0 == index).count())
    });
    let counts = Vec::from_iter(counts).join(", ");
    let cells = cells
        .into_iter()
        .map(|(index, address, detail)| [address.clone(), outcomes[index].into(), detail]);
    let table =
        format_table([["NODE", "RESULT", "DETAIL"].map(String::from)].into_iter().chain(cells));
    format!("{table}\n{} nodes: {counts}\n", rows.len())
}

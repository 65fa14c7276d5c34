//! Liars try to grow the spools, or the reads from them, without bound.

use chainsync_core::wire::{Claim, Message};
use chainsync_core::{BlockHash, Work};

use crate::chain::Branch;
use crate::harness::{Harness, Reply, Server, Settings, build_reply};
use crate::storage::RECORD_LENGTH;

/// Runs a liar whose every reply forks one header below the tip of its previous reply. Returns
/// the length of each spool when their total was highest.
fn run_forking_liar(header_spool_quota: u64) -> Vec<usize> {
    let mut branch = Branch::new(0);
    let (genesis, mut salt) = (branch.clone(), 0);
    let hash = Some(BlockHash([1; 32]));
    let claim = Claim { height: 1 << 40, hash, work: Some(Work::MAX), ..branch.create_claim() };
    let liar = Server { claim, round_trip: 0.0, ..Server::new(&branch, 50e6) };
    let liar = liar.with_script(move |_, request| {
        let reply = match *request {
            Message::GetSkeleton { id, .. } => {
                let hashes = vec![BlockHash([2; 32])];
                Reply::Message(Message::Skeleton { id, base_height: 0, hashes })
            }
            _ => {
                let tip_height = branch.get_tip_height();
                salt += 1;
                branch = branch.create_fork(tip_height.saturating_sub(1), tip_height + 2, 1, salt);
                build_reply(&branch, request)
            }
        };
        vec![(0.0, reply)]
    });
    let mut settings = Settings::default();
    settings.config.anchor.min_chain_work = Work::from(1 << 20);
    (settings.config.max_peers, settings.config.max_inbound_peers) = (2, 0);
    settings.config.header_spool_quota = header_spool_quota;
    let mut harness = Harness::new(settings, &genesis, vec![liar]);
    let take_sample = |_| {
        harness.run_for(0.1);
        harness.coordinator.storage().list_spool_lengths()
    };
    (0..40).map(take_sample).max_by_key(|lengths| lengths.iter().sum::<usize>()).unwrap()
}

#[test]
fn forking_from_its_own_branch_earns_a_liar_no_spool_quota() {
    let quota = 100 * RECORD_LENGTH;
    let spool_bytes: usize = run_forking_liar(quota as u64).iter().sum();
    assert!((quota / 2..2 * quota).contains(&spool_bytes), "{spool_bytes} bytes, quota {quota}");
}

#[test]
fn spools_are_merged_as_fast_as_a_liar_creates_them() {
    let spool_count = run_forking_liar(u64::MAX).len();
    assert!((2..50).contains(&spool_count), "{spool_count} spools");
}

/// Returns the header reads in 5 s, while each of `liar_count` liars slowly sends a fork of its own.
fn count_reads(liar_count: u64) -> u64 {
    let honest = Branch::new(100);
    let create_liar = |salt| {
        let fork = honest.create_fork(10, 600, 1, salt);
        Server::new(&fork, 20e3 + salt as f64)
    };
    let mut settings = Settings::default();
    settings.config.anchor.min_chain_work = Work::from(550);
    (settings.config.max_peers, settings.config.confirmation_depth) = (1000, 1 << 20);
    let mut harness = Harness::new(settings, &honest, (1..=liar_count).map(create_liar).collect());
    harness.run_for(5.0);
    harness.coordinator.storage().get_read_count()
}

#[test]
fn header_reads_grow_no_faster_than_the_forks() {
    let [few, many] = [40, 160].map(count_reads);
    assert!(many < 6 * few, "{few} reads with 40 forks, {many} with 160");
}

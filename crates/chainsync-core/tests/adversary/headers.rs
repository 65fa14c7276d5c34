//! Header sync without skeletons, among many peers and against liars.

use std::rc::Rc;

use chainsync_core::Work;
use chainsync_core::wire::{Claim, Message};

use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{Harness, Reply, Server, Settings, build_reply, build_short_reply};

const TIP_HEIGHT: u64 = 201_600;
/// With it, the headers take about 12 s in series.
const ROUND_TRIP: f64 = 0.1;

/// Returns a server that has only the headers of `branch`.
fn create_server(branch: &Rc<Branch>) -> Server {
    let claim = Claim { hash: None, last_body_height: Some(0), ..branch.create_claim() };
    Server { claim, round_trip: ROUND_TRIP, ..Server::new(branch, 100e6) }
}

/// Returns the seconds until the main log is complete, and the copies of it that were received.
fn sync_headers(honest: &Rc<Branch>, servers: Vec<Server>, checkpoint_stride: u64) -> (f64, f64) {
    let mut settings = Settings { is_native: false, memory_budget: 2 << 30, ..Settings::default() };
    let heights = (checkpoint_stride..=TIP_HEIGHT).step_by(checkpoint_stride as usize);
    let anchor = &mut settings.config.anchor;
    anchor.checkpoints = heights.map(|height| (height, honest.hashes[height as usize])).collect();
    anchor.min_chain_work = Work::from(TIP_HEIGHT);
    let mut harness = Harness::new(settings, honest, servers);
    let is_complete = |_: &u32| {
        harness.run_for(0.1);
        harness.get_status().main_tip.height == TIP_HEIGHT
    };
    let seconds = f64::from((1..600).find(is_complete).unwrap()) / 10.0;
    harness.run_for(2.0);
    let header_bytes = harness.get_status().counters.header_bytes as f64;
    (seconds, header_bytes / (TIP_HEIGHT as f64 * HEADER_LENGTH as f64))
}

#[test]
fn headers_are_fetched_about_once_and_in_parallel_between_checkpoints() {
    let honest = Branch::new(TIP_HEIGHT);
    for (stride, max_seconds) in [(TIP_HEIGHT, 13.0), (TIP_HEIGHT / 8, 4.0), (2016, 2.5)] {
        let servers = (0..50).map(|_| create_server(&honest)).collect();
        let (seconds, copies) = sync_headers(&honest, servers, stride);
        println!("stride {stride}: {seconds} s, {copies} copies");
        assert!(seconds < max_seconds && copies < 1.1);
    }
}

#[test]
fn near_liars_that_trickle_the_honest_headers_do_not_keep_the_front() {
    let honest = Branch::new(TIP_HEIGHT);
    let mut servers = vec![create_server(&honest)];
    for _ in 0..16 {
        let (served, liar) =
            (honest.clone(), Server { round_trip: 0.01, ..create_server(&honest) });
        let claim = liar.claim;
        servers.push(liar.with_script(move |_, request| {
            let Message::GetHeaders { id, .. } = *request else { return Vec::new() };
            let claim = Message::Claim(Claim { height: claim.height + id.0, ..claim });
            let count = if id.0 == 1 { 2000 } else { 1 };
            vec![(0.0, build_short_reply(&served, request, count)), (0.0, Reply::Message(claim))]
        }));
    }
    let (seconds, _) = sync_headers(&honest, servers, TIP_HEIGHT);
    assert!(seconds < 15.0, "{seconds} s");
}

#[test]
fn liars_that_fork_between_checkpoints_delay_little() {
    let honest = Branch::new(TIP_HEIGHT);
    let mut servers: Vec<_> = (0..8).map(|_| create_server(&honest)).collect();
    for salt in 1..=4 {
        let served = honest.clone();
        servers.push(create_server(&honest).with_script(move |_, request| {
            let Message::GetHeaders { locator, .. } = request else { return Vec::new() };
            let height = locator[0].height.unwrap();
            vec![(0.0, build_reply(&served.create_fork(height, height + 2000, 1, salt), request))]
        }));
    }
    let (seconds, _) = sync_headers(&honest, servers, 2016);
    assert!(seconds < 6.0, "{seconds} s");
}

/// Runs until three servers of `majority` have supplied bodies, before any chain is anchored.
fn start_prefetch(honest: &Rc<Branch>, majority: &Rc<Branch>) -> Harness {
    let served = honest.clone();
    let late_server = Server::new(honest, 50e6).with_script(move |now, request| {
        vec![(0.0, if now < 3.0 { Reply::Close } else { build_reply(&served, request) })]
    });
    let servers = (0..3).map(|_| Server { round_trip: ROUND_TRIP, ..Server::new(majority, 50e6) });
    let mut settings = Settings { is_native: false, ..Settings::default() };
    settings.config.anchor.min_chain_work = Work::from(TIP_HEIGHT);
    let mut harness = Harness::new(settings, honest, servers.chain([late_server]).collect());
    harness.run_for(2.5);
    let status = harness.get_status();
    assert!(status.downloaded_height > 50, "{status:?}");
    assert_eq!((status.main_tip.height, status.commit_limit), (0, 0));
    harness
}

#[test]
fn bodies_fetched_below_the_anchor_are_kept_only_if_their_chain_wins() {
    let honest = Branch::new(TIP_HEIGHT);
    let forged = honest.create_fork(10, TIP_HEIGHT / 2, 1, 1);
    for (majority, expected_reorg_count) in [(&honest, 0), (&forged, 1)] {
        let mut harness = start_prefetch(&honest, majority);
        harness.run_to_height(100, 27.0);
        assert_eq!(harness.get_status().counters.reorgs, expected_reorg_count);
    }
}

use std::sync::Arc;
use std::time::Duration;

use chainsync::units::TimeSpan;
use chainsync_core::wire::{BlockReference, Message};
use chainsync_core::{HeaderError, RequestId, Work};

use super::hold_head::FAST_REPLY_COUNT;
use super::*;
use crate::chain::tests::{create_plan, find_execution_failure, find_header_error};
use crate::chain::{
    AnchorKind, Backend, BlockTree, Branch, ChainPlan, ProtocolKind, Reorg, Strategy,
};

const BLOCKS: u64 = 300;
const PROTOCOLS: [ProtocolKind; 2] = [ProtocolKind::Native, ProtocolKind::Bitcoin];

/// A client of one session. The id of a body request is its height.
struct Client {
    peer: Arc<ScriptedPeer>,
    honest: Arc<Branch>,
    session: Session,
    now: Duration,
}

fn parse_script(keys: &str) -> Result<Script, toml::de::Error> {
    toml::from_str(&keys.replace(", ", "\n"))
}

impl Client {
    fn new(protocol: ProtocolKind, keys: &str) -> Self {
        Self::from_plan(create_plan(protocol, BLOCKS), keys)
    }

    fn from_plan(plan: ChainPlan, keys: &str) -> Self {
        let tree = Arc::new(BlockTree::open(plan, Backend::Memory).unwrap());
        let peer = ScriptedPeer::new(&tree, parse_script(keys).unwrap()).unwrap();
        let (honest, now) = (Arc::clone(&tree.honest_branches()[0]), Duration::ZERO);
        Self { session: Session::new(&peer, now), peer, honest, now }
    }

    fn refer_to(&self, height: u64) -> BlockReference {
        let has_heights = self.peer.tree().plan().chain.protocol == ProtocolKind::Native;
        BlockReference { hash: self.honest.get_hash(height), height: has_heights.then_some(height) }
    }

    fn send_body_request(&mut self, height: u64) {
        let (id, last) = (RequestId(height), self.refer_to(height));
        self.session.handle_message(self.now, Message::GetBodies { id, last, count: 1 });
    }

    /// Skips commit limits.
    fn poll_output(&mut self) -> Option<Output> {
        std::iter::from_fn(|| self.session.poll_output(self.now))
            .find(|output| !matches!(output, Output::Message(Message::CommitLimit(_))))
    }

    fn poll_message(&mut self) -> Message {
        match self.poll_output() {
            Some(Output::Message(message)) => message,
            other => panic!("output is {other:?}, expected a message"),
        }
    }

    /// Returns the ids of the payloads that are available now.
    fn drain_payloads(&mut self) -> Vec<u64> {
        std::iter::from_fn(|| self.poll_output())
            .map(|output| get_payload(Some(output)).id.0)
            .collect()
    }

    fn request_body(&mut self, height: u64) -> Option<Output> {
        self.send_body_request(height);
        self.poll_output()
    }

    fn request_headers(&mut self, base_height: u64, max_count: u32) -> Option<Output> {
        let (id, locator) = (RequestId(0), vec![self.refer_to(base_height), self.refer_to(0)]);
        let request = Message::GetHeaders { id, locator, stop: None, max_count };
        self.session.handle_message(self.now, request);
        self.poll_output()
    }

    /// Returns the heights whose reply satisfies `is_match`.
    fn select_heights(&mut self, is_match: impl Fn(u64, Option<Output>) -> bool) -> Vec<u64> {
        (1..=BLOCKS).filter(|height| is_match(*height, self.request_body(*height))).collect()
    }
}

fn get_payload(output: Option<Output>) -> Payload {
    match output {
        Some(Output::Payload(payload)) => payload,
        other => panic!("output is {other:?}, expected a payload"),
    }
}

fn is_not_found(output: &Option<Output>) -> bool {
    matches!(output, Some(Output::Message(Message::NotFound(_))))
}

#[test]
fn honest_peer_answers_in_order_and_cancels_only_unstarted_replies() {
    let mut client = Client::new(ProtocolKind::Native, "behavior = 'honest'");
    [9, 3, 5, 7].into_iter().for_each(|height| client.send_body_request(height));
    assert_eq!(get_payload(client.poll_output()).content, Content::Bodies(9..=9));
    for id in [9, 5] {
        client.session.handle_message(client.now, Message::Cancel(RequestId(id)));
    }
    assert_eq!(client.poll_message(), Message::NotFound(RequestId(5)));
    assert_eq!(client.drain_payloads(), [3, 7]);
}

#[test]
fn missing_body_gets_not_found_on_native_and_silence_on_bitcoin() {
    for protocol in PROTOCOLS {
        let keys = "behavior = 'honest', first_height = 10, last_height = 20";
        let mut client = Client::new(protocol, keys);
        let claim = client.session.get_claim();
        assert_eq!((claim.first_body_height, claim.height), (10, 20));
        assert_eq!(get_payload(client.request_headers(5, 2000)).content, Content::Headers(6..21));
        let served = client.select_heights(|_, output| matches!(output, Some(Output::Payload(_))));
        assert_eq!(served, (10..=20).collect::<Vec<_>>());
        let output = client.request_body(21);
        assert!(if protocol == ProtocolKind::Native {
            is_not_found(&output)
        } else {
            output.is_none()
        });
    }
}

#[test]
fn growth_and_reorg_are_announced() {
    let mut plan = create_plan(ProtocolKind::Native, BLOCKS);
    let second = Duration::from_secs(1);
    (plan.chain.block_interval, plan.chain.growth_duration) =
        (Some(TimeSpan(second)), Some(TimeSpan(second)));
    plan.reorgs.push(Reorg { at: TimeSpan(2 * second), depth: 5 });
    let mut client = Client::from_plan(plan, "behavior = 'honest'");
    assert!(is_not_found(&client.request_body(BLOCKS + 1)));
    client.now = client.session.next_deadline(client.now).unwrap();
    assert_eq!((client.now, client.session.next_deadline(client.now)), (second, None));
    assert!(matches!(client.poll_message(), Message::Claim(claim) if claim.height == BLOCKS + 1));
    assert_eq!(get_payload(client.request_body(BLOCKS + 1)).id.0, BLOCKS + 1);
    client.peer.set_reorg_count(1);
    assert!(matches!(client.poll_message(), Message::Claim(claim) if claim.height == BLOCKS + 2));
    assert!(is_not_found(&client.request_body(BLOCKS - 3)));
}

#[test]
fn fake_tip_invents_a_skeleton_and_raises_its_claim() {
    let keys = "behavior = 'fake-tip', claimed_height = 1000";
    let mut client = Client::new(ProtocolKind::Native, keys);
    let claim = client.session.get_claim();
    assert!(claim.work.unwrap() > client.honest.get_total_work(BLOCKS) * Work::from(3));
    let (id, locator) = (RequestId(1), vec![client.refer_to(0)]);
    client.session.handle_message(client.now, Message::GetSkeleton { id, locator, stride: 100 });
    let Message::Skeleton { hashes, .. } = client.poll_message() else { panic!("no skeleton") };
    assert_eq!((hashes.len(), hashes[2]), (10, client.honest.get_hash(BLOCKS)));
    assert_eq!(Some(hashes[9]), claim.hash);
    let replies: Vec<_> = (0..40).filter_map(|_| client.request_headers(BLOCKS, 10)).collect();
    assert!((1..20).contains(&replies.len()));
    assert!(replies.into_iter().all(|reply| get_payload(Some(reply)).compute_length() == 0));
    assert_eq!(get_payload(client.request_body(7)).content, Content::Bodies(7..=7));
    client.now = client.session.next_deadline(client.now).unwrap();
    assert!(matches!(client.poll_message(), Message::Claim(next) if next.work > claim.work));
}

#[test]
fn silent_answers_nothing_and_stall_only_headers() {
    for protocol in PROTOCOLS {
        for (keys, serves_headers) in [("behavior = 'silent'", false), ("behavior = 'stall'", true)]
        {
            let mut client = Client::new(protocol, keys);
            client.send_body_request(1);
            client.session.handle_message(client.now, Message::Cancel(RequestId(1)));
            assert!(client.request_body(2).is_none());
            assert_eq!(client.request_headers(0, 10).is_some(), serves_headers);
        }
    }
}

#[test]
fn behavior_starts_at_honest_until() {
    let mut client = Client::new(ProtocolKind::Native, "behavior = 'drip', honest_until = '20s'");
    assert_eq!(get_payload(client.request_body(1)).max_rate, None);
    client.now = client.session.next_deadline(client.now).unwrap();
    assert_eq!(client.now, Duration::from_secs(20));
    assert_eq!(get_payload(client.request_body(1)).max_rate, Some(20_000));
    assert_eq!(get_payload(client.request_headers(0, 10)).max_rate, Some(20_000));
}

#[test]
fn partial_liars_affect_their_fraction_of_heights() {
    let is_corrupt = |height, output| {
        let (payload, mut body) = (get_payload(output), Vec::new());
        payload.append_bytes(&mut body);
        assert_eq!(body.len(), payload.compute_length());
        let (chain, header) = (&payload.branch.rules().chain, payload.branch.get_header(height));
        chain.verify_body(height, header, &body).is_err()
    };
    let is_truncated = |_, output| {
        let payload = get_payload(output);
        payload.truncated_length.is_some_and(|length| length < payload.compute_length())
    };
    type Predicate<'a> = &'a dyn Fn(u64, Option<Output>) -> bool;
    let cases: [(&str, Predicate<'_>); 4] = [
        ("withhold", &|_, output| output.is_none()),
        ("not-found", &|_, output| is_not_found(&output)),
        ("corrupt-body", &is_corrupt),
        ("truncate", &is_truncated),
    ];
    for protocol in PROTOCOLS {
        for (name, is_affected) in cases {
            let mut client =
                Client::new(protocol, &format!("behavior = '{name}', probability = 0.2"));
            let heights = client.select_heights(is_affected);
            assert!((40..80).contains(&heights.len()), "{name} affected {heights:?}");
            assert_eq!(client.select_heights(is_affected) == heights, name != "truncate");
        }
    }
}

/// Lets `client` earn its score, then returns the delay of the lower of two requests.
fn start_hold(client: &mut Client) -> Duration {
    for height in 1..=u64::from(FAST_REPLY_COUNT) {
        assert_eq!(get_payload(client.request_body(100 + height)).id.0, 100 + height);
    }
    [60, 50].into_iter().for_each(|height| client.send_body_request(height));
    assert_eq!(client.drain_payloads(), [60]);
    client.session.next_deadline(client.now).unwrap() - client.now
}

#[test]
fn hold_head_adapts_to_cancels_and_disconnects() {
    let mut client = Client::new(ProtocolKind::Native, "behavior = 'hold-head'");
    assert_eq!(start_hold(&mut client), Duration::from_secs(10));
    client.now += Duration::from_secs(2);
    client.session.handle_message(client.now, Message::Cancel(RequestId(50)));
    assert_eq!(client.poll_message(), Message::NotFound(RequestId(50)));

    let delay = start_hold(&mut client);
    assert_eq!(delay, Duration::from_millis(1800));
    client.now += delay;
    assert_eq!(client.drain_payloads(), [50]);
    assert_eq!(start_hold(&mut client), Duration::from_millis(1890));

    client.now += Duration::from_secs(1);
    client.session.handle_close(client.now);
    client.session = Session::new(&client.peer, client.now);
    assert_eq!(start_hold(&mut client), Duration::from_millis(900));
}

#[test]
fn bad_header_breaks_exactly_its_rule() {
    for protocol in PROTOCOLS {
        for fault in ["pow", "link", "difficulty", "timestamp"] {
            let keys = format!("behavior = 'bad-header', height = 150, fault = '{fault}'");
            let mut client = Client::new(protocol, &keys);
            assert_eq!(client.session.get_claim().hash, Some(client.honest.get_hash(BLOCKS)));
            assert_eq!(
                find_header_error(&get_payload(client.request_headers(0, 149)).branch),
                None
            );
            let payload = get_payload(client.request_headers(100, 2000));
            assert_eq!(payload.content, Content::Headers(101..BLOCKS + 1));
            let actual = match find_header_error(&payload.branch) {
                Some((150, HeaderError::ProofOfWork)) => "pow",
                Some((150, HeaderError::Linkage { .. })) => "link",
                Some((150, HeaderError::Difficulty { .. })) => "difficulty",
                Some((150, HeaderError::Timestamp { .. })) => "timestamp",
                other => panic!("{fault} gave {other:?}"),
            };
            assert_eq!(actual, fault);
        }
    }
}

#[test]
fn fork_is_valid_and_lighter_at_any_length() {
    for protocol in PROTOCOLS {
        for fork_blocks in [50, 400] {
            let keys = format!("behavior = 'fork', fork_height = 100, fork_blocks = {fork_blocks}");
            let mut client = Client::new(protocol, &keys);
            let claim = client.session.get_claim();
            assert!(claim.work.unwrap() < client.honest.get_total_work(BLOCKS));
            match (fork_blocks, protocol) {
                (50, _) => assert_eq!(claim.height, 150),
                (_, ProtocolKind::Native) => assert!(claim.height > BLOCKS),
                _ => assert_eq!(claim.height, BLOCKS - 1),
            }
            let branch = get_payload(client.request_headers(100, 2000)).branch;
            assert!(branch.contains_block(client.honest.get_id(100)));
            assert_ne!(branch.create_body(101), client.honest.create_body(101));
            assert_eq!(find_header_error(&branch), None);
            assert_eq!(find_execution_failure(protocol, &branch), None);
        }
    }
    let keys = "behavior = 'fork', fork_height = 100, fork_blocks = 50, inflate_claim = true";
    let client = Client::new(ProtocolKind::Native, keys);
    assert!(client.session.get_claim().work.unwrap() > client.honest.get_total_work(BLOCKS));
}

#[test]
fn low_work_chains_are_longer_lighter_and_distinct() {
    let mut client = Client::new(ProtocolKind::Native, "behavior = 'low-work', seed = 1");
    let claim = client.session.get_claim();
    assert_eq!(claim.height, 2 * BLOCKS);
    assert!(claim.work.unwrap() * Work::from(5) < client.honest.get_total_work(BLOCKS));
    let branch = get_payload(client.request_headers(0, 2000)).branch;
    assert_eq!(find_header_error(&branch), None);
    assert_eq!(find_execution_failure(ProtocolKind::Native, &branch), None);
    let other = Client::new(ProtocolKind::Native, "behavior = 'low-work', seed = 2");
    assert!(!other.peer.own_branch().unwrap().contains_block(branch.get_id(1)));
}

#[test]
fn invalid_block_outweighs_the_honest_chain_and_fails_only_execution() {
    for protocol in PROTOCOLS {
        let keys = "behavior = 'invalid-block', fork_height = 290, fork_blocks = 30";
        let mut client = Client::new(protocol, keys);
        assert!(client.session.get_claim().work.unwrap() > client.honest.get_total_work(BLOCKS));
        let branch = get_payload(client.request_headers(290, 2000)).branch;
        assert_eq!(find_header_error(&branch), None);
        assert_eq!(find_execution_failure(protocol, &branch), Some(291));
        assert_eq!(branch.find_invalid_height(), Some(291));
    }
}

#[test]
fn flood_never_pauses_or_reads_and_uses_every_kind_of_output() {
    let mut client = Client::new(ProtocolKind::Native, "behavior = 'flood'");
    let mut kinds = std::collections::BTreeSet::new();
    for _ in 0..6 {
        assert!(!client.session.is_reading(client.now));
        kinds.extend((0..10).map(|_| match client.poll_output().unwrap() {
            Output::Payload(Payload { content: Content::Bodies(_), .. }) => "bodies",
            Output::Payload(_) => "headers",
            Output::Message(Message::GetBodies { .. } | Message::GetHeaders { .. }) => "request",
            Output::Message(_) => "announcement",
            Output::Pings(_) => "pings",
            Output::OversizedFrame => "oversized",
            Output::RandomBytes(_) => "random bytes",
        }));
        client.session = Session::new(&client.peer, client.now);
    }
    assert_eq!(kinds.len(), 7, "{kinds:?}");
}

#[test]
fn invalid_script_names_the_key() {
    let get_error = |keys| match parse_script(keys) {
        Ok(script) => script
            .behavior
            .validate(&create_plan(ProtocolKind::Native, BLOCKS).chain)
            .unwrap_err()
            .to_string(),
        Err(error) => error.to_string(),
    };
    assert!(get_error("behavior = 'honest', probability = 0.5").contains("probability"));
    assert!(get_error("behavior = 'withhold', probability = 2").contains("probability is 2"));
    assert!(get_error("behavior = 'fork', fork_height = 5").contains("fork_blocks"));
    assert!(get_error("behavior = 'bad-header', height = 301").contains("height is 301"));
    assert!(get_error("behavior = 'fake-tip', claimed_height = 5").contains("claimed_height"));
}

/// Returns the branch and the tip height at `now` of a `fork` peer with `keys`.
fn forge_branch(plan: &ChainPlan, keys: &str, now: Duration) -> (Arc<Branch>, u64) {
    let tree = Arc::new(BlockTree::open(plan.clone(), Backend::MemoryWithoutBodies).unwrap());
    let script = parse_script(&format!("behavior = 'fork', {keys}")).unwrap();
    let peer = ScriptedPeer::new(&tree, script).unwrap();
    (Arc::clone(peer.own_branch().unwrap()), peer.compute_tip_height(now))
}

#[test]
fn every_strategy_mines_a_valid_branch_within_its_work_budget() {
    for protocol in PROTOCOLS {
        let mut plan = create_plan(protocol, 8100);
        let is_native = protocol == ProtocolKind::Native;
        plan.chain.target_interval = is_native.then_some(TimeSpan(Duration::from_secs(1)));
        for strategy in Strategy::ALL {
            let name = toml::Value::try_from(strategy).unwrap();
            let keys = format!("fork_height = 100, work_rate = 0.25, strategy = {name}");
            let (branch, height) = forge_branch(&plan, &keys, Duration::ZERO);
            assert_eq!(find_header_error(&branch), None, "{name}");
            let sum_work =
                |from, to| f64::from(branch.get_total_work(to) - branch.get_total_work(from));
            let fraction = sum_work(100, height) / (8000.0 * sum_work(99, 100));
            assert!((0.17..0.33).contains(&fraction), "{name} has {fraction} of the honest work");
            match strategy {
                Strategy::Lowered if is_native => assert!(height > 7000),
                Strategy::Raised if is_native => assert!(height < 300),
                Strategy::Steady => assert!((1950..2250).contains(&height)),
                _ => {}
            }
        }
    }
}

#[test]
fn forger_keeps_mining_during_the_run() {
    let mut plan = create_plan(ProtocolKind::Native, BLOCKS);
    plan.chain.target_interval = Some(TimeSpan(Duration::from_secs(1)));
    let keys = "fork_height = 100, work_rate = 0.25, strategy = 'steady'";
    let get_height = |seconds| forge_branch(&plan, keys, Duration::from_secs(seconds)).1;
    assert!((70..130).contains(&(get_height(400) - get_height(0))));
}

#[test]
fn restarts_reach_the_confirmation_depth_at_half_the_rate_more_often() {
    let count_successes = |keys: &str| {
        let is_success = |seed: &u64| {
            let mut plan = ChainPlan { seed: *seed, ..create_plan(ProtocolKind::Bitcoin, 30) };
            plan.chain.confirmation_depth = 3;
            let (branch, height) = forge_branch(&plan, keys, Duration::ZERO);
            let fork_height = branch.get_first_own_height() - 1;
            height - fork_height > 3 && 2 * (height - fork_height) >= 30 - fork_height
        };
        (0..400).filter(is_success).count()
    };
    let fixed_count = count_successes("work_rate = 0.25, fork_height = 22");
    assert!(fixed_count > 0 && count_successes("work_rate = 0.25") > fixed_count);
}

#[test]
fn only_the_honest_chain_has_a_quorum_of_signatures() {
    let list_signed_heights = |keys: &str| {
        let plan = ChainPlan { has_signers: true, ..create_plan(ProtocolKind::Native, BLOCKS) };
        let mut client = Client::from_plan(plan, keys);
        let Message::Signatures(mut signatures) = client.poll_message() else {
            panic!("no signatures")
        };
        let signers = client.honest.create_anchor(AnchorKind::Signed, 10).signers;
        signatures
            .retain(|it| signers.contains(&it.signer) && it.is_valid(client.honest.get_hash(0)));
        signatures.dedup_by_key(|signature| signature.signer);
        signatures
            .iter()
            .map(|it| (it.block.height, client.honest.contains_block(it.block)))
            .collect::<Vec<_>>()
    };
    assert_eq!(list_signed_heights("behavior = 'honest'"), [(200, true); 3]);
    let keys = "behavior = 'fork', fork_height = 50, fork_blocks = 200";
    assert_eq!(list_signed_heights(keys), [(50, true), (50, true), (150, false)]);
}

#[test]
fn only_the_honest_chain_has_a_quorum_of_heartbeats() {
    let list_tips = |keys: &str| {
        let plan = ChainPlan { has_signers: true, ..create_plan(ProtocolKind::Native, BLOCKS) };
        let mut client = Client::from_plan(plan, keys);
        client.poll_message();
        let Message::Heartbeats(heartbeats) = client.poll_message() else {
            panic!("no heartbeats")
        };
        assert!(heartbeats.iter().all(|it| it.is_valid(client.honest.get_hash(0))));
        Vec::from_iter(heartbeats.iter().map(|it| client.honest.contains_block(it.state.tip)))
    };
    assert_eq!(list_tips("behavior = 'honest'"), [true; 3]);
    let keys = "behavior = 'fork', fork_height = 50, fork_blocks = 200";
    assert_eq!(list_tips(keys), [true, true, true, false]);
}

#[test]
fn tarpit_completes_no_body_and_adapts_its_rate() {
    let mut client = Client::new(ProtocolKind::Native, "behavior = 'tarpit'");
    let length = client.honest.get_body_length(5);
    let mut measure_duration = |tolerated_seconds: f64| {
        let payload = get_payload(client.request_body(5));
        assert_eq!(payload.truncated_length, Some(length - 1));
        client.now += Duration::from_secs_f64(tolerated_seconds);
        client.session.handle_message(client.now, Message::Cancel(RequestId(5)));
        (10.0 * length as f64 / payload.max_rate.unwrap() as f64).round() / 10.0
    };
    assert_eq!([2.0, 1.0, 0.0].map(&mut measure_duration), [2.0, 3.0, 0.9]);
}

#[test]
fn spam_stays_within_the_limits_of_the_protocol() {
    let mut client = Client::new(ProtocolKind::Native, "behavior = 'spam'");
    let count_requests = |client: &mut Client| {
        let is_request = |_: &u32| match client.poll_output() {
            Some(Output::Message(Message::GetBodies { .. } | Message::GetHeaders { .. })) => true,
            Some(Output::Message(_) | Output::Pings(_)) => false,
            other => panic!("output is {other:?}, expected a valid message"),
        };
        (0..2000).filter(is_request).count()
    };
    assert_eq!(count_requests(&mut client), 128);
    client.session.handle_reply();
    assert_eq!(count_requests(&mut client), 1);
    assert!(is_not_found(&client.request_body(5)));
}

#[test]
fn fake_member_serves_only_what_the_fleet_has() {
    let mut client = Client::new(
        ProtocolKind::Native,
        "behavior = 'fake-member', announces_ahead = true, forged_importer_count = 2",
    );
    assert_eq!(client.session.get_claim().last_body_height, Some(0));
    client.session.handle_message(client.now, Message::Have(vec![3..=4, 9..=9]));
    assert_eq!(client.poll_message(), Message::Have(vec![1..=73]));
    assert!(
        matches!(client.poll_message(), Message::GetBodies { last, .. } if last.height == Some(9))
    );
    assert!(matches!(client.poll_message(), Message::Importers(list) if list.entries.len() == 3));
    assert_eq!(client.select_heights(|_, output| output.is_some()), [3, 4, 9]);
}

#[test]
fn break_off_omits_the_last_byte_of_every_second_reply_across_connections() {
    for (keys, expected_stays_open) in [("", false), (", stalls = true", true)] {
        let mut client =
            Client::new(ProtocolKind::Native, &format!("behavior = 'break-off'{keys}"));
        assert_eq!(get_payload(client.request_body(1)).truncated_length, None);
        client.session = Session::new(&client.peer, client.now);
        let payload = get_payload(client.request_body(2));
        assert_eq!(payload.truncated_length, Some(payload.compute_length() - 1));
        assert_eq!(payload.stays_open, expected_stays_open);
    }
}

#[test]
fn late_reply_sends_every_second_reply_after_a_cancel_or_a_delay() {
    let mut client = Client::new(ProtocolKind::Native, "behavior = 'late-reply'");
    (1..=4).for_each(|height| client.send_body_request(height));
    assert_eq!(client.drain_payloads(), [1, 3]);
    client.session.handle_message(client.now, Message::Cancel(RequestId(4)));
    assert_eq!(client.drain_payloads(), [4]);
    client.now = client.session.next_deadline(client.now).unwrap();
    assert_eq!((client.now, client.drain_payloads()), (Duration::from_secs(3), vec![2]));
}

#[test]
fn announce_keeps_its_rate_on_both_protocols() {
    for protocol in PROTOCOLS {
        let mut client = Client::new(protocol, "behavior = 'announce', announce_rate = '320kB/s'");
        let mut bytes = 0;
        while client.now < Duration::from_secs(10) {
            match client.poll_output() {
                Some(Output::Message(Message::Have(ranges))) => bytes += 16 * ranges.len(),
                Some(Output::Pings(count)) => bytes += 32 * count,
                _ => client.now = client.session.next_deadline(client.now).unwrap(),
            }
        }
        assert!(bytes.abs_diff(3_200_000) < 40_000, "{protocol:?}: {bytes}");
    }
}

#[test]
fn repeat_headers_answers_above_its_tip_with_the_first_headers() {
    for protocol in PROTOCOLS {
        let mut client = Client::new(protocol, "behavior = 'repeat-headers'");
        assert_eq!(client.session.get_claim().height, 2 * BLOCKS);
        let payload = get_payload(client.request_headers(BLOCKS, 100));
        assert_eq!(payload.content, Content::Headers(1..100));
    }
}

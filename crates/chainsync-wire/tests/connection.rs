//! The core's connection rules, driven through the real codecs on a Bitcoin chain.

use std::sync::Arc;
use std::time::Duration;

use chainsync_bitcoin::{BitcoinChain, BitcoinProtocol, Preset};
use chainsync_core::codec_harness::Endpoint;
use chainsync_core::connection::{
    Command, Connection, ConnectionResult, Context, Encoding, NativeOffer, Request,
};
use chainsync_core::serve::{Reply, plan_run};
use chainsync_core::wire::{
    Claim, Decoded, Hello, MAX_RUN_BYTES, Message, PayloadKind, Protocol, ProtocolKind,
};
use chainsync_core::{
    BlockHash, BlockId, BodyRequest, Budget, DisconnectCause, Event, FleetKeys, HeaderRecord,
    HeaderRecords, PeerId, RequestId, Run, Work, round_up_capacity,
};
use chainsync_wire::NativeProtocol;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const ID: RequestId = RequestId(5);
const NOW: Duration = Duration::ZERO;

fn create_chain() -> BitcoinChain {
    BitcoinChain::new(Preset::find_by_name("bitcoin-regtest").unwrap())
}

fn create_block_id(height: u64) -> BlockId {
    BlockId { height, hash: BlockHash(Work::from(height).to_le_bytes()) }
}

/// A connection after its handshake, and the peer's end of it.
struct Pair {
    connection: Connection<(), Vec<u8>>,
    peer: Endpoint,
    budget: Budget,
}

impl Pair {
    fn connect(kind: ProtocolKind) -> Self {
        let (chain, budget) = (create_chain(), Budget::new(64 << 20));
        let protocol: Box<dyn Protocol> = match kind {
            ProtocolKind::Chain => Box::new(BitcoinProtocol::new(&chain)),
            ProtocolKind::Native => Box::new(NativeProtocol::new(&chain)),
        };
        let context = Arc::new(Context::new(Arc::new(chain), budget.clone(), None));
        let hello = Hello {
            nonce: 1,
            is_outbound: true,
            unix_seconds: 0,
            claim: Claim::default(),
            fleet_keys: FleetKeys::default(),
        };
        let connection = Connection::new(context, PeerId(0), &*protocol, hello, None, NOW);
        let peer = Endpoint::new(&*protocol, Hello { nonce: 2, is_outbound: false, ..hello });
        let mut pair = Self { connection, peer, budget };
        pair.deliver_output();
        pair.deliver_input().unwrap();
        assert!(pair.connection.is_ready());
        pair
    }

    fn deliver_output(&mut self) -> Vec<Decoded> {
        let output = std::mem::take(self.connection.output_mut());
        self.peer.receive_bytes(&output).unwrap().into_iter().map(|(decoded, _)| decoded).collect()
    }

    /// Decodes the peer's output until input pauses. Returns the body requests that it answers.
    fn deliver_input(&mut self) -> ConnectionResult<Vec<BodyRequest>> {
        let (mut offset, mut answered) = (0, Vec::new());
        while let Some(length) = self.connection.decode(NOW, &self.peer.output[offset..])? {
            offset += length;
            if let Some(incoming) = self.connection.incoming_mut() {
                offset += incoming.count_remaining();
                incoming.received = incoming.length;
            }
            let target = self.connection.finish_payload().and_then(|payload| payload.target);
            if let Some(Request::Bodies(request)) = target.map(|target| target.request) {
                answered.push(request);
            }
        }
        self.peer.output.drain(..offset);
        Ok(answered)
    }

    /// Requests the blocks 1 to 4.
    fn request_run(&mut self) {
        let mut headers = HeaderRecords::with_capacity(80, 4);
        for BlockId { hash, .. } in (1..=4).map(create_block_id) {
            headers.push(HeaderRecord { hash, total_work: Work::ZERO, header: &[0; 80] });
        }
        let request = BodyRequest {
            scope: Default::default(),
            run: Run { first_height: 1, last: create_block_id(4) },
            headers,
            max_length: 4_000_000,
            reservation: self.budget.try_reserve(8192, 0).unwrap(),
            headroom: 0,
            body_lengths: Vec::new(),
        };
        self.connection.handle_command(Command::RequestBodies { id: ID, request });
    }

    fn answer_run(&mut self, table: &[u32], length: usize) -> ConnectionResult<Vec<BodyRequest>> {
        if !table.is_empty() {
            self.peer.send_message(&Message::BodyLengths { id: ID, lengths: table.to_vec() });
        }
        self.peer.send_payload(ID, PayloadKind::Bodies, &vec![0; length]);
        self.deliver_input()
    }
}

#[test]
fn length_table_shortens_the_run_and_its_absence_means_one_body() {
    for (table, expected_height) in [(&[10_000, 0, 20_000][..], 3), (&[], 1)] {
        let mut pair = Pair::connect(ProtocolKind::Native);
        pair.request_run();
        let request = pair.answer_run(table, 30_000).unwrap().remove(0);
        assert_eq!(request.run.last, create_block_id(expected_height));
        assert_eq!(
            (request.headers.len() as u64, &*request.body_lengths),
            (expected_height, table)
        );
        assert!(request.reservation.bytes() >= 30_000);
    }
}

#[test]
fn length_table_that_contradicts_its_request_or_payload_is_a_violation() {
    let half = MAX_RUN_BYTES as u32 / 2;
    for (table, length) in [
        (&[1; 5][..], 5),
        (&[1, 2], 4),
        (&[u32::MAX, 2], 1),
        (&[half, half + 1], MAX_RUN_BYTES + 1),
    ] {
        let mut pair = Pair::connect(ProtocolKind::Native);
        pair.request_run();
        let result = pair.answer_run(table, length);
        assert!(matches!(result, Err(DisconnectCause::Violation(_))), "{table:?}: {result:?}");
    }
}

#[test]
fn cancelled_request_frees_its_memory_and_accepts_one_late_reply() {
    let mut pair = Pair::connect(ProtocolKind::Native);
    pair.request_run();
    pair.connection.handle_command(Command::Cancel(ID));
    assert_eq!(pair.budget.used(), 0);
    assert!(pair.answer_run(&[1, 2], 3).unwrap().is_empty());
    assert!(matches!(pair.answer_run(&[1, 2], 3), Err(DisconnectCause::Violation(_))));
}

#[test]
fn released_request_reserves_its_buffer_and_reports_that_when_its_reply_starts() {
    let mut pair = Pair::connect(ProtocolKind::Native);
    pair.request_run();
    pair.connection.handle_command(Command::ReleaseBuffer(ID));
    assert!(pair.budget.used() < 1000);
    let request = pair.answer_run(&[], 30_000).unwrap().remove(0);
    assert!(request.reservation.bytes() >= 30_000);
    let mut events = std::iter::from_fn(|| pair.connection.poll_event());
    assert!(events.any(|(event, _)| matches!(event, Event::Progress { received: 0, .. })));
}

#[test]
fn repeated_refusal_is_ignored_but_one_for_an_unsent_id_is_a_violation() {
    let mut pair = Pair::connect(ProtocolKind::Native);
    pair.request_run();
    (0..2).for_each(|_| pair.peer.send_message(&Message::NotFound(ID)));
    assert!(pair.deliver_input().is_ok());
    pair.peer.send_message(&Message::Busy(RequestId(ID.0 + 1)));
    assert!(matches!(pair.deliver_input(), Err(DisconnectCause::Violation(_))));
}

#[test]
fn silent_peer_is_pinged_and_then_times_out() {
    let mut pair = Pair::connect(ProtocolKind::Native);
    (1..15).for_each(|_| pair.connection.handle_tick().unwrap());
    assert!(!pair.connection.output_mut().is_empty());
    assert_eq!(pair.connection.handle_tick(), Err(DisconnectCause::closed("no input for 15 s")));
}

#[test]
fn full_serve_queue_answers_busy_or_else_pauses_input() {
    const REQUEST_COUNT: u64 = 3000;
    let [mut native, mut bitcoin] = [ProtocolKind::Native, ProtocolKind::Chain].map(Pair::connect);
    for pair in [&mut native, &mut bitcoin] {
        for height in 1..=REQUEST_COUNT {
            let (id, last) = (RequestId(height), create_block_id(height).into());
            pair.peer.send_message(&Message::GetBodies { id, last, count: 1 });
        }
        pair.deliver_input().unwrap();
    }
    let is_busy = |decoded: &&Decoded| matches!(decoded, Decoded::Message(Message::Busy(_)));
    assert!(native.deliver_output().iter().filter(is_busy).count() >= 2000);
    assert!(!native.connection.is_input_paused() && bitcoin.connection.is_input_paused());

    let mut reply_count = 0;
    while let Some(load) = bitcoin.connection.serve_queue_mut().poll_load(NOW) {
        let reply = Some(Reply::empty(load.id, &load.request));
        bitcoin.connection.serve_queue_mut().finish_load(NOW, load.sequence, reply);
        assert_eq!(bitcoin.connection.poll_upload(NOW), Ok(None));
        reply_count += u64::from(!std::mem::take(bitcoin.connection.output_mut()).is_empty());
        bitcoin.deliver_input().unwrap();
    }
    assert_eq!(reply_count, REQUEST_COUNT);
}

#[test]
fn server_sends_the_longest_stored_prefix_that_fits() {
    let (chain, half) = (create_chain(), MAX_RUN_BYTES as u32 / 2);
    let plan_table = |lengths: &[u32]| Some(plan_run(&chain, 3, lengths.iter().copied())?.table);
    assert_eq!(plan_table(&[half, half, 1]), Some(vec![half, half]));
    assert_eq!(plan_table(&[1_000_000, 1, 1]), Some(vec![1_000_000]));
    assert_eq!(plan_table(&[7, 8]), Some(vec![7, 8]));
    assert_eq!(plan_table(&[]), None);
}

#[test]
fn compressed_reply_reserves_both_buffers_before_its_first_byte() {
    let mut pair = Pair::connect(ProtocolKind::Native);
    pair.connection.accept_compression(true);
    pair.request_run();
    pair.peer.send_message(&Message::Compressed { id: ID, expanded_length: 900_000 });
    pair.peer.send_payload(ID, PayloadKind::Bodies, &vec![0; 600_000]);
    let output = pair.peer.take_output();
    let offset = pair.connection.decode(NOW, &output).unwrap().unwrap();
    pair.connection.decode(NOW, &output[offset..]).unwrap();
    assert_eq!(pair.connection.incoming_mut().unwrap().count_remaining(), 600_000);
    assert!(pair.budget.used() >= 1_500_000);
}

#[test]
fn compressed_reply_must_be_accepted_shorter_and_within_its_request() {
    for (is_accepted, id, expanded_length) in
        [(false, ID, 200), (true, RequestId(1), 200), (true, ID, 100), (true, ID, 4_000_001)]
    {
        let mut pair = Pair::connect(ProtocolKind::Native);
        pair.connection.accept_compression(is_accepted);
        pair.request_run();
        pair.peer.send_message(&Message::Compressed { id, expanded_length });
        let result = pair.answer_run(&[], 100);
        assert!(matches!(result, Err(DisconnectCause::Violation(_))), "{result:?}");
    }
}

#[test]
fn reply_may_be_compressed_only_if_its_request_preceded_the_withdrawal() {
    for is_withdrawn_first in [false, true] {
        let mut pair = Pair::connect(ProtocolKind::Native);
        pair.connection.accept_compression(true);
        pair.connection.accept_compression(!is_withdrawn_first);
        pair.request_run();
        pair.connection.accept_compression(false);
        pair.peer.send_message(&Message::Compressed { id: ID, expanded_length: 200 });
        assert_eq!(pair.answer_run(&[], 100).is_err(), is_withdrawn_first);
    }
}

#[test]
fn partly_sent_reply_is_loaded_again_in_the_same_encoding() {
    for (expanded_length, expected) in [(Some(9), Encoding::Compressed), (None, Encoding::Raw)] {
        let mut pair = Pair::connect(ProtocolKind::Native);
        pair.peer.send_message(&Message::AcceptCompression(true));
        pair.peer.send_message(&Message::GetBodies {
            id: ID,
            last: create_block_id(1).into(),
            count: 1,
        });
        pair.deliver_input().unwrap();
        let queue = pair.connection.serve_queue_mut();
        let load = queue.poll_load(NOW).unwrap();
        assert_eq!(load.encoding, Encoding::Any);
        let (kind, payload, body_lengths) = (PayloadKind::Bodies, vec![0; 5], Vec::new());
        let reply = Reply::Payload { id: ID, kind, payload, body_lengths, expanded_length };
        queue.finish_load(NOW, load.sequence, Some(reply));
        assert!(pair.connection.poll_upload(NOW).unwrap().is_some());
        let queue = pair.connection.serve_queue_mut();
        queue.release_replies();
        assert_eq!(queue.poll_load(NOW).unwrap().encoding, expected);
    }
}

/// Sends one well-formed frame that may contradict the request or the frames before it.
fn send_random_frame(peer: &mut Endpoint, rng: &mut StdRng) {
    let id = if rng.random_bool(0.9) { ID } else { RequestId(rng.random_range(0..10)) };
    let length = [0, 1, 3000, 6000, 9000, 300_000][rng.random_range(0..6)];
    let extreme_length = if rng.random_bool(0.9) { length } else { u32::MAX };
    let message = match rng.random_range(0..9) {
        0 | 1 => return peer.send_payload(id, PayloadKind::Bodies, &vec![0; length as usize]),
        2 => return peer.send_payload(id, PayloadKind::Headers, &[0; 80]),
        3..=5 => Message::BodyLengths { id, lengths: vec![extreme_length; rng.random_range(2..6)] },
        6 => Message::Compressed { id, expanded_length: extreme_length },
        7 => Message::NotFound(id),
        _ => Message::Cancel(id),
    };
    peer.send_message(&message);
}

#[test]
fn random_replies_answer_a_request_at_most_once_and_leak_no_memory() {
    let mut table_count = 0;
    for seed in 0..5000 {
        let (mut pair, mut rng) =
            (Pair::connect(ProtocolKind::Native), StdRng::seed_from_u64(seed));
        pair.connection.accept_compression(rng.random());
        pair.request_run();
        let mut answered = Vec::new();
        for _ in 0..8 {
            if rng.random_bool(0.05) {
                pair.connection.handle_command(Command::Cancel(ID));
            }
            send_random_frame(&mut pair.peer, &mut rng);
            let Ok(requests) = pair.deliver_input() else { break };
            answered.extend(requests);
        }
        assert!(answered.len() <= 1, "seed {seed}");
        for request in answered {
            let BodyRequest { run, headers, body_lengths, reservation, .. } = request;
            assert_eq!([run.block_count(), headers.len()], [body_lengths.len().max(1); 2]);
            assert!(
                reservation.bytes() >= body_lengths.iter().sum::<u32>() as usize,
                "seed {seed}"
            );
            table_count += usize::from(!body_lengths.is_empty());
        }
        drop(pair.connection);
        assert_eq!(pair.budget.used(), 0, "seed {seed}");
    }
    assert!(table_count >= 20, "only {table_count} length tables were accepted");
}

#[test]
fn unread_skeleton_is_reserved_and_keeps_the_next_ones_unloaded() {
    let mut pair = Pair::connect(ProtocolKind::Native);
    for id in (1..=6).map(RequestId) {
        let locator = vec![create_block_id(0).into()];
        pair.peer.send_message(&Message::GetSkeleton { id, locator, stride: 1 });
    }
    pair.deliver_input().unwrap();
    for _ in 1..=6 {
        while let Some(load) = pair.connection.serve_queue_mut().poll_load(NOW) {
            let hashes = vec![BlockHash::default(); 512];
            let reply = Reply::Message(Message::Skeleton { id: load.id, base_height: 0, hashes });
            pair.connection.serve_queue_mut().finish_load(NOW, load.sequence, Some(reply));
            pair.connection.poll_upload(NOW).unwrap();
        }
        pair.connection.check_backlog().unwrap();
        assert!(pair.budget.used() > 12_000, "{} bytes are reserved", pair.budget.used());
        assert_eq!(pair.deliver_output().len(), 1);
    }
    pair.connection.check_backlog().unwrap();
    assert_eq!(pair.budget.used(), 0);
}

#[test]
fn long_output_without_memory_ends_the_connection() {
    for has_memory in [true, false] {
        let mut pair = Pair::connect(ProtocolKind::Native);
        let _other_users = (!has_memory).then(|| pair.budget.try_reserve(64 << 20, 0).unwrap());
        pair.connection.output_mut().resize(100_000, 0);
        let result = (0..5).try_for_each(|_| {
            pair.connection.check_backlog().and_then(|()| pair.connection.handle_tick())
        });
        assert_eq!(result.is_ok(), has_memory);
    }
}

/// Connects a dialer and a listener on the Bitcoin protocol, passing one byte at a time. Returns the
/// height of the claim that each has received, and whether it then speaks the native protocol.
fn connect_on_bitcoin_protocol(
    offers: [bool; 2],
    nonces: [u64; 2],
) -> ConnectionResult<[(u64, bool); 2]> {
    let mut ends = [0, 1].map(|index| {
        let (chain, claim) = (Arc::new(create_chain()), Claim { height: 5, ..Claim::default() });
        let offer = offers[index].then(|| NativeOffer {
            protocol: Arc::new(NativeProtocol::new(&*chain)),
            claim: Claim { height: 9, ..claim },
        });
        let (nonce, fleet_keys) = (nonces[index], FleetKeys::default());
        let hello = Hello { nonce, is_outbound: index == 0, unix_seconds: 0, claim, fleet_keys };
        let context = Arc::new(Context::new(chain.clone(), Budget::new(64 << 20), None));
        let protocol = BitcoinProtocol::new(&chain);
        Connection::<(), Vec<u8>>::new(context, PeerId(0), &protocol, hello, offer, NOW)
    });
    let mut inputs = [Vec::new(), Vec::new()];
    while let Some(sender) = ends.iter_mut().position(|end| !end.output_mut().is_empty()) {
        let input = &mut inputs[1 - sender];
        input.push(ends[sender].output_mut().remove(0));
        let length = ends[1 - sender].decode(NOW, input)?;
        input.drain(..length.unwrap_or(0));
    }
    Ok(ends.map(|mut end| match (end.poll_event(), end.poll_event()) {
        (Some((Event::Connected { claim, info, .. }, _)), None) => {
            (claim.height, info.capabilities.skeletons)
        }
        events => panic!("events are {events:?}, expected one handshake"),
    }))
}

#[test]
fn bitcoin_connection_switches_to_the_native_protocol_only_if_both_ends_offer_it() {
    assert_eq!(connect_on_bitcoin_protocol([true, true], [1, 2]), Ok([(9, true); 2]));
    for offers in [[true, false], [false, true], [false, false]] {
        assert_eq!(connect_on_bitcoin_protocol(offers, [1, 2]), Ok([(5, false); 2]));
    }
    assert_eq!(connect_on_bitcoin_protocol([true, true], [1, 1]), Err(DisconnectCause::OwnAddress));
}

impl Pair {
    /// Requests `count` blocks of about 1 kB from a Bitcoin peer. Returns the peer's id for each.
    fn request_blocks(&mut self, count: u8) -> Vec<RequestId> {
        let (chain, mut headers) = (create_chain(), HeaderRecords::with_capacity(80, 0));
        for header in (0..count).map(|index| [index; 80]) {
            let hash = chainsync_core::Chain::hash_header(&chain, &header);
            headers.push(HeaderRecord { hash, total_work: Work::ZERO, header: &header });
        }
        let last = BlockId { height: count.into(), hash: headers.get(headers.len() - 1).hash };
        let bytes = round_up_capacity(1000 * headers.len()) + headers.as_bytes().len();
        let request = BodyRequest {
            scope: Default::default(),
            run: Run { first_height: 1, last },
            headers,
            max_length: 4_000_000,
            reservation: self.budget.try_reserve(bytes, 0).unwrap(),
            headroom: 0,
            body_lengths: Vec::new(),
        };
        self.connection.handle_command(Command::RequestBodies { id: ID, request });
        let find_id = |decoded| match decoded {
            Decoded::Message(Message::GetBodies { id, .. }) => Some(id),
            _ => None,
        };
        self.deliver_output().into_iter().filter_map(find_id).collect()
    }

    fn send_block(&mut self, ids: &[RequestId], index: usize, length: usize) -> Vec<BodyRequest> {
        self.peer.send_payload(ids[index], PayloadKind::Bodies, &vec![index as u8; length]);
        self.deliver_input().unwrap()
    }

    /// Returns the events about the request [`ID`].
    fn take_reply_events(&mut self) -> Vec<Event> {
        let events = std::iter::from_fn(|| self.connection.poll_event()).map(|it| it.0);
        let is_reply = |event: &Event| {
            matches!(
                event,
                Event::Progress { request: ID, .. }
                    | Event::Message { message: Message::NotFound(ID) | Message::Busy(ID), .. }
            )
        };
        events.filter(is_reply).collect()
    }
}

#[test]
fn bitcoin_blocks_of_a_run_are_one_payload_within_its_reservation() {
    for seed in 0..200 {
        let (mut pair, mut rng) = (Pair::connect(ProtocolKind::Chain), StdRng::seed_from_u64(seed));
        let ids = pair.request_blocks(rng.random_range(2..20));
        let max_length = [1000, 20_000, 300_000][seed as usize % 3];
        let lengths: Vec<u32> = ids.iter().map(|_| rng.random_range(80..max_length)).collect();
        let answered: Vec<_> =
            (0..ids.len()).flat_map(|it| pair.send_block(&ids, it, lengths[it] as usize)).collect();
        let [request] = &answered[..] else { panic!("seed {seed}: {answered:?}") };
        let sum_lengths = |count: usize| lengths[..count].iter().sum::<u32>() as usize;
        let count = (1..ids.len()).find(|it| sum_lengths(*it) >= 2 * MAX_RUN_BYTES);
        let count = count.unwrap_or(ids.len());
        assert_eq!(request.body_lengths, lengths[..count]);
        assert_eq!((request.run.block_count(), request.headers.len()), (count, count));
        let buffer_bytes = request.reservation.bytes() - request.headers.as_bytes().len();
        assert!((sum_lengths(count)..2 * sum_lengths(count) + 32_000).contains(&buffer_bytes));
        assert_eq!(pair.budget.used(), request.reservation.bytes());
        let total = sum_lengths(ids.len());
        let events = pair.take_reply_events();
        assert!(events.len() <= 2, "{events:?}");
        assert!(
            matches!(events.last(), Some(&Event::Progress { received, length, .. }) if (received, length) == (total, total)),
            "{events:?}"
        );
    }
}

#[test]
fn bitcoin_run_reports_progress_between_blocks_and_is_freed_by_a_cancel() {
    let mut pair = Pair::connect(ProtocolKind::Chain);
    let ids = pair.request_blocks(4);
    pair.send_block(&ids, 0, 500);
    assert!(pair.connection.has_unreported_bytes());
    pair.connection.report_progress();
    let events = pair.take_reply_events();
    assert!(matches!(events[..], [Event::Progress { received: 500, length: 3000.., .. }]));
    pair.connection.handle_command(Command::Cancel(ID));
    assert_eq!(pair.budget.used(), 0);
    assert!((1..4).all(|index| pair.send_block(&ids, index, 500).is_empty()));
    let events = pair.take_reply_events();
    assert!(matches!(events[..], [Event::Progress { received: 2000, length: 2000, .. }]));
}

#[test]
fn bitcoin_run_fails_once_if_a_block_is_skipped_or_refused_or_has_no_memory() {
    for (fault, failed_index) in ["skip", "refuse", "memory"].map(|it| [(it, 0), (it, 2)]).concat()
    {
        let mut pair = Pair::connect(ProtocolKind::Chain);
        let ids = pair.request_blocks(4);
        let others = pair.budget.try_reserve(pair.budget.available(), 0).unwrap();
        for index in 0..4 {
            match fault {
                _ if index != failed_index => assert!(pair.send_block(&ids, index, 500).is_empty()),
                "refuse" => pair.peer.send_message(&Message::NotFound(ids[index])),
                "memory" => assert!(pair.send_block(&ids, index, 50_000).is_empty()),
                _ => {}
            }
        }
        assert_eq!(pair.budget.used(), others.bytes(), "{fault} at {failed_index}");
        let events = pair.take_reply_events();
        let refusals = events.iter().filter(|event| matches!(event, Event::Message { .. }));
        assert_eq!(refusals.count(), 1, "{fault} at {failed_index}: {events:?}");
    }
}

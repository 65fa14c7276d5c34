//! Valid messages, for the codec's tests and as seeds of its fuzz target.

use chainsync_core::wire::members::{MAX_MEMBER_COUNT, MemberAddress, MemberList, Occupancy};
use chainsync_core::wire::{
    AnnouncedLimit, BlockReference, Claim, HeaderSegments, HeartbeatTime, Importer, ImporterList,
    LeaseAnswer, Message, ProtocolKind, SignerState, SourceAccess, SubflowMessage,
    TransactionMessage,
};
use chainsync_core::{BlockHash, BlockId, RequestId, SigningKey, Work};
use rand::Rng;
use rand::rngs::StdRng;

fn draw_member(rng: &mut StdRng) -> MemberAddress {
    let ips = [rng.random::<[u8; 4]>().into(), rng.random::<[u8; 16]>().into()];
    let index = rng.random_range(0..2);
    let protocol = if rng.random() { ProtocolKind::Chain } else { ProtocolKind::Native };
    MemberAddress { address: std::net::SocketAddr::new(ips[index], rng.random()), protocol }
}

fn draw_member_list(rng: &mut StdRng, count: usize) -> MemberList {
    let occupancies = [Occupancy::Vacant, Occupancy::Full, Occupancy::Refused];
    MemberList {
        occupancy: occupancies[rng.random_range(0..occupancies.len())],
        own: rng.random::<bool>().then(|| draw_member(rng)),
        others: (0..count).map(|_| draw_member(rng)).collect(),
        archive: rng.random::<bool>().then(|| draw_member(rng)),
    }
}

fn draw_importer_list(rng: &mut StdRng, count: usize) -> ImporterList {
    let follower_id = rng.random::<bool>().then(|| rng.random());
    let turn = follower_id.and(rng.random::<bool>().then(|| rng.random()));
    ImporterList { entries: vec![draw_importer(rng); count], follower_id, turn }
}

/// Generates one message of each type. `get_length` maps a list's limit to its length.
pub(crate) fn generate_messages(
    rng: &mut StdRng,
    get_length: impl Fn(usize) -> usize,
) -> Vec<Message> {
    let hashes: Vec<_> = (0..get_length(512)).map(|_| BlockHash(rng.random())).collect();
    let last = BlockReference { hash: BlockHash(rng.random()), height: Some(rng.random()) };
    let (id, locator) = (RequestId(rng.random()), vec![last; get_length(101)]);
    let stop = rng.random::<bool>().then_some(last.hash);
    let block = BlockId { height: rng.random(), hash: last.hash };
    let statements = generate_statements(rng, block, &get_length);
    let others = vec![
        Message::Claim(Claim {
            height: rng.random(),
            hash: stop,
            work: stop.map(|hash| Work::from_le_bytes(hash.0)),
            first_body_height: rng.random(),
            last_body_height: rng.random::<bool>().then(|| rng.random()),
        }),
        Message::Have(vec![9..=rng.random_range(9..u64::MAX); get_length(1024)]),
        Message::GetHeaders {
            id,
            locator: locator.clone(),
            stop,
            max_count: get_length(2000) as u32,
        },
        Message::GetSkeleton { id, locator, stride: rng.random_range(1..=u32::MAX) },
        Message::Skeleton { id, base_height: rng.random(), hashes },
        Message::GetBodies { id, last, count: get_length(1024) as u32 },
        Message::GetPieces { id, block: last, pieces: 0..get_length(128) as u8 },
        Message::HavePieces(vec![rng.random(); get_length(32)]),
        Message::BodyLengths { id, lengths: vec![rng.random(); get_length(1024).max(2)] },
        Message::AcceptCompression(rng.random()),
        Message::Subflow(SubflowMessage::Request(rng.random())),
        Message::Subflow(SubflowMessage::Offer { id: rng.random(), token: rng.random() }),
        Message::Subflow(SubflowMessage::Confirm(rng.random())),
        Message::Subflow(SubflowMessage::MapPayloads(rng.random())),
        Message::Compressed { id, expanded_length: rng.random() },
        Message::Members(draw_member_list(rng, get_length(MAX_MEMBER_COUNT))),
        Message::Importers(draw_importer_list(rng, get_length(16))),
        Message::HeaderSegments(HeaderSegments {
            linked_height: rng.random(),
            ends: vec![BlockId { height: 1024, hash: BlockHash([5; 32]) }; get_length(16)],
            importers: vec![draw_importer(rng); get_length(16)],
        }),
        Message::Transaction(TransactionMessage::Route {
            hop_count: rng.random::<bool>().then_some(3),
            min_fee_rate: 1000,
        }),
        Message::Transaction(TransactionMessage::Announce(vec![rng.random(); get_length(32)])),
        Message::Transaction(TransactionMessage::Request(rng.random())),
        Message::Transaction(TransactionMessage::Part {
            bytes: vec![rng.random(); get_length(1024)],
            is_last: rng.random(),
        }),
        Message::CommitLimit(generate_limit(rng)),
        Message::InvalidBlocks(vec![BlockId { height: 7, hash: BlockHash([3; 32]) }; 2]),
        Message::Cancel(id),
        Message::NotFound(id),
        Message::Busy(id),
    ];
    [others, statements].concat()
}

pub(crate) fn generate_statements(
    rng: &mut StdRng,
    block: BlockId,
    get_length: impl Fn(usize) -> usize,
) -> Vec<Message> {
    let key = SigningKey::from_secret(&rng.random());
    let signature = key.sign_block(block.hash, block);
    let time = HeartbeatTime { unix_seconds: rng.random(), sequence: rng.random() };
    let tip = BlockId { height: rng.random(), hash: BlockHash(rng.random()) };
    let state = SignerState { committed: block, tip, is_synced: rng.random() };
    let heartbeat = key.sign_heartbeat(block.hash, time, state);
    let (path, signers) =
        (vec![rng.random(); get_length(128)], vec![signature.signer; get_length(16)]);
    let snapshot = chainsync_core::SnapshotId { block: tip, manifest_hash: rng.random() };
    let answer = LeaseAnswer { path, ..key.sign_answer(heartbeat, rng.random()) };
    vec![
        Message::Signatures(vec![signature; get_length(7)]),
        Message::Heartbeats(vec![heartbeat; get_length(5)]),
        Message::SnapshotSignatures(vec![key.sign_snapshot(block.hash, snapshot); get_length(6)]),
        Message::LeaseRequest { nonce: rng.random(), signers },
        Message::LeaseAnswer(answer.into()),
        Message::PauseStatements { signer: key.public_key(), milliseconds: 9000 },
    ]
}

fn draw_importer(rng: &mut StdRng) -> Importer {
    Importer {
        id: rng.random(),
        access: SourceAccess::Remote,
        stripe_exponent: rng.random(),
        is_elected: true,
        age_milliseconds: rng.random(),
    }
}

fn generate_limit(rng: &mut StdRng) -> AnnouncedLimit {
    AnnouncedLimit {
        block: BlockId { height: rng.random(), hash: BlockHash(rng.random()) },
        irreversible_height: rng.random(),
        unchallenged_height: rng.random(),
        reorg_count: rng.random(),
        vote_height: rng.random(),
        hop_count: rng.random(),
    }
}

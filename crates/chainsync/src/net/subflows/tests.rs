//! A sender and a receiver on loopback sockets.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{SubflowMessage, SubflowToken};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::*;

const CLIENT_IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

struct Server {
    listener: Arc<SubflowListener>,
    address: SocketAddr,
    /// The accepted sockets that are no subflows.
    others: UnboundedReceiver<TcpStream>,
}

impl Server {
    async fn start(max_count: usize) -> Self {
        Self::start_with_listener(SubflowListener::new(max_count)).await
    }

    async fn start_with_listener(listener: Arc<SubflowListener>) -> Self {
        let socket = TcpListener::bind((CLIENT_IP, 0)).await.unwrap();
        let address = socket.local_addr().unwrap();
        let ((other_sender, others), subflows) = (unbounded_channel(), listener.clone());
        tokio::spawn(async move {
            loop {
                let (stream, address) = socket.accept().await.unwrap();
                let stream = match subflows.intercept_stream(stream, address.ip()) {
                    Ok(interception) => interception.await,
                    Err(stream) => Some(stream),
                };
                stream.map(|stream| other_sender.send(stream));
            }
        });
        Self { listener, address, others }
    }

    fn create_sender(&self) -> SubflowSender {
        SubflowSender::new(self.listener.clone(), CLIENT_IP)
    }

    /// Exchanges the messages that give `receiver` up to `count` subflows.
    async fn open_subflows(&self, sender: &mut SubflowSender, count: u8) -> SubflowReceiver {
        let mut receiver = SubflowReceiver::default();
        receiver.set_requested_count(count.into());
        for (id, token) in request_offers(sender, count) {
            receiver.handle_offer(self.address, id, token);
        }
        while let Some(id) = receiver.wait_for_join().await {
            sender.handle_message(SubflowMessage::Confirm(id)).unwrap();
        }
        assert_eq!(sender.poll_message(), Some(SubflowMessage::MapPayloads(true)));
        receiver
    }

    async fn send_token(&self, source_ip: IpAddr, token: SubflowToken) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((source_ip, 0).into()).unwrap();
        let mut stream = socket.connect(self.address).await.unwrap();
        stream.write_all(&[&MAGIC[..], &token].concat()).await.unwrap();
        stream
    }
}

fn collect_offers(sender: &mut SubflowSender) -> Vec<(u32, SubflowToken)> {
    let get_offer = |message| match message {
        SubflowMessage::Offer { id, token } => Some((id, token)),
        _ => None,
    };
    std::iter::from_fn(|| sender.poll_message()).filter_map(get_offer).collect()
}

fn request_offers(sender: &mut SubflowSender, count: u8) -> Vec<(u32, SubflowToken)> {
    sender.handle_message(SubflowMessage::Request(count)).unwrap();
    collect_offers(sender)
}

async fn is_accepted(stream: &mut TcpStream) -> bool {
    stream.read_exact(&mut [0; MAGIC.len()]).await.is_ok()
}

#[tokio::test]
async fn bytes_arrive_in_order_even_after_the_sender_has_closed_its_subflows() {
    let (server, mut rng) = (Server::start(512).await, SmallRng::seed_from_u64(1));
    let mut sender = server.create_sender();
    let mut receiver = server.open_subflows(&mut sender, 5).await;
    let (mut expected, mut actual) = (vec![0; 20_000_000], vec![0; 20_000_000]);
    rng.fill_bytes(&mut expected);
    let (mut sent_length, mut received_length, mut mappings) = (0, 0, Vec::new());
    while received_length < expected.len() {
        let end = expected.len().min(sent_length + rng.random_range(0..300_000));
        sent_length += sender.write(&expected[sent_length..end], &mut mappings).unwrap();
        if sent_length == expected.len() {
            request_offers(&mut sender, 0);
        }
        if receiver.has_mapping() {
            let end = actual.len().min(received_length + rng.random_range(1..30_000));
            received_length += receiver.read(&mut actual[received_length..end]).unwrap().0;
        } else if let Some((length, _)) = receiver.decode_mapping(&mappings, usize::MAX).unwrap() {
            mappings.drain(..length);
        }
        receiver.handle_tick(expected.len() - received_length).unwrap();
        tokio::task::yield_now().await;
    }
    assert!(actual == expected && !sender.is_mapping());
}

#[tokio::test]
async fn subflow_needs_the_token_the_address_and_a_confirmation() {
    let mut server = Server::start(512).await;
    let mut sender = server.create_sender();
    let (id, token) = request_offers(&mut sender, 2)[0];
    assert!(!is_accepted(&mut server.send_token(CLIENT_IP, [0; 16]).await).await);
    let _stream = server.send_token([127, 0, 0, 2].into(), token).await;
    assert_eq!(
        server.others.recv().await.unwrap().peer_addr().unwrap().ip().to_string(),
        "127.0.0.2"
    );

    let mut stream = server.send_token(CLIENT_IP, token).await;
    assert!(is_accepted(&mut stream).await);
    assert!(!is_accepted(&mut server.send_token(CLIENT_IP, token).await).await);
    let mut other_sender = server.create_sender();
    other_sender.handle_message(SubflowMessage::Confirm(id)).unwrap();
    assert_eq!((sender.count_active(), other_sender.count_active()), (0, 0));
    sender.handle_message(SubflowMessage::Confirm(id)).unwrap();
    assert_eq!(sender.count_active(), 1);
}

#[tokio::test]
async fn ordinary_connection_from_an_address_with_offers_keeps_its_bytes() {
    let mut server = Server::start(512).await;
    let mut sender = server.create_sender();
    request_offers(&mut sender, 1);
    let mut client = TcpStream::connect(server.address).await.unwrap();
    client.write_all(b"CSYN").await.unwrap();
    assert_eq!(
        server.others.recv().await.unwrap().read_u32().await.unwrap().to_be_bytes(),
        *b"CSYN"
    );
}

#[tokio::test]
async fn clients_get_equal_shares_of_the_limit() {
    let server = Server::start(12).await;
    let (mut first, mut second) = (server.create_sender(), server.create_sender());
    let _receiver = server.open_subflows(&mut first, 255).await;
    assert_eq!((first.count_active(), request_offers(&mut second, 32).len()), (12, 0));
    [&mut first, &mut second].into_iter().for_each(|it| it.handle_tick(None).unwrap());
    assert_eq!(collect_offers(&mut first).len(), 0);
    assert_eq!((first.count_active(), collect_offers(&mut second).len()), (6, 6));
    drop((first, second));
    assert_eq!(request_offers(&mut server.create_sender(), 32).len(), 12);
}

#[tokio::test]
async fn receiver_dials_only_as_often_as_it_asked() {
    let server = Server::start(512).await;
    let (mut sender, mut receiver) = (server.create_sender(), SubflowReceiver::default());
    receiver.set_requested_count(1);
    for (id, token) in request_offers(&mut sender, 3) {
        receiver.handle_offer(server.address, id, token);
    }
    assert_eq!([receiver.wait_for_join().await, receiver.wait_for_join().await], [Some(1), None]);
}

#[tokio::test]
async fn unrequested_bytes_and_invalid_mappings_are_errors() {
    let server = Server::start(512).await;
    let mut sender = server.create_sender();
    let mut receiver = server.open_subflows(&mut sender, 2).await;
    sender.wait_until_writable().await;
    assert_eq!(sender.write(&[0; 1000], &mut Vec::new()).unwrap(), 1000);
    let wait_for_error = async {
        while receiver.handle_tick(999).is_ok() {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_error).await.unwrap();
    receiver.handle_tick(1000).unwrap();

    for length in [0, 101] {
        assert!(receiver.decode_mapping(&Mapping { id: 1, length }.encode(), 100).is_err());
    }
    receiver.decode_mapping(&Mapping { id: 3, length: 100 }.encode(), 100).unwrap();
    assert!(receiver.read(&mut [0; 100]).is_err());
}

#[tokio::test]
async fn full_path_gets_no_offer_and_yields_to_a_slower_client() {
    let server = Server::start(512).await;
    let (mut sender, mut slow_sender) = (server.create_sender(), server.create_sender());
    let _receiver = server.open_subflows(&mut sender, 9).await;
    slow_sender.handle_tick(Some(1000)).unwrap();
    let mut count_after_tick = |is_queueing, rate| {
        sender.is_queueing = is_queueing;
        sender.handle_tick(Some(rate)).unwrap();
        sender.count_active()
    };
    assert_eq!([count_after_tick(false, 9000), count_after_tick(true, 1100)], [9, 9]);
    assert_eq!([(); 5].map(|()| count_after_tick(true, 9000)), [6, 4, 2, 1, 1]);
    assert_eq!(count_after_tick(true, 1100), 2);

    assert_eq!(request_offers(&mut sender, 12).len(), 0);
    sender.is_queueing = false;
    sender.handle_tick(None).unwrap();
    assert_eq!(collect_offers(&mut sender).len(), 3);
}

#[tokio::test]
async fn connection_that_its_send_buffer_limits_gets_offers_despite_a_queue() {
    let mut sender = Server::start(512).await.create_sender();
    sender.is_queueing = true;
    assert_eq!(request_offers(&mut sender, 8).len(), 0);
    sender.is_buffer_limited = true;
    sender.handle_tick(None).unwrap();
    assert_eq!(collect_offers(&mut sender).len(), 8);
}

#[tokio::test]
async fn token_expires_after_8_seconds_without_a_tick() {
    let server = Server::start(512).await;
    let mut sender = server.create_sender();
    let (_, token) = request_offers(&mut sender, 1)[0];
    tokio::time::sleep(Duration::from_millis(8001)).await;
    assert!(!is_accepted(&mut server.send_token(CLIENT_IP, token).await).await);
}

#[tokio::test]
async fn send_buffers_of_unread_subflows_stay_within_the_budget() {
    let budget = chainsync_core::Budget::new(100_000);
    let server =
        Server::start_with_listener(SubflowListener::with_budget(32, budget.clone(), 0)).await;
    let mut sender = server.create_sender();
    let _receiver = server.open_subflows(&mut sender, 32).await;
    let bytes = vec![0; 64 << 20];
    for _ in 0..50 {
        while sender.write(&bytes, &mut Vec::new()).unwrap() > 0 {}
        let queued_bytes = sender.count_queued_bytes().unwrap();
        assert!(queued_bytes <= budget.used() + (512 << 10), "{queued_bytes} bytes are queued");
        sender.handle_tick(None).unwrap();
        tokio::task::yield_now().await;
    }
    drop(sender);
    assert_eq!(budget.used(), 0);
}

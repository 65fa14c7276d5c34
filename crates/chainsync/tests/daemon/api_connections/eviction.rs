//! Which connection the API closes at its limit.

use std::net::SocketAddr;

use socket2::{Domain, Socket, Type};

use super::*;

/// Whether a client at 127.0.0.1 gets an answer if a silent crowd connects between its connection and its
/// request. `get_ip` returns the address of each connection of the crowd.
fn is_answered_beside_crowd(get_ip: fn(u8) -> [u8; 4]) -> bool {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let daemon = start_daemon(&installation);
    let address: SocketAddr = daemon.api_address.parse().unwrap();
    let connect_from = |ip| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from((ip, 0)).into()).unwrap();
        socket.connect(&address.into()).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        TcpStream::from(socket)
    };
    let is_answered = |mut stream: TcpStream| {
        let mut status_line = [0; 12];
        stream.write_all(format_request("/healthz").as_bytes()).is_ok()
            && stream.read_exact(&mut status_line).is_ok()
            && &status_line == b"HTTP/1.1 200"
    };
    let client = connect_from([127, 0, 0, 1]);
    let _crowd = Vec::from_iter((1..=2 * CONNECTION_LIMIT as u8).map(get_ip).map(connect_from));
    // The server accepts in order, so this answer follows every eviction.
    assert!(is_answered(connect_from([127, 3, 0, 1])));
    is_answered(client)
}

#[test]
#[should_panic(expected = "bug 3506: [false, false]")]
fn crowd_displaces_no_client_before_its_request_arrives() {
    assert!(is_answered_beside_crowd(|_| [127, 2, 0, 1]), "the crowd has one other address");
    let answers = [|_| [127, 0, 0, 1], |index| [127, 2, 0, index]].map(is_answered_beside_crowd);
    assert!(answers == [true; 2], "bug 3506: {answers:?}");
}

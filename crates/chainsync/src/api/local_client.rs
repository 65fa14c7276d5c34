//! Finds the user behind a connection from the node's own host.

use std::net::SocketAddr;

use procfs::process::Process;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::admission::Endpoints;

/// Whether the kernel lists the client's socket in this network namespace, as one of root or of the
/// node's user.
pub(super) async fn is_privileged_client(endpoints: Endpoints) -> bool {
    // A search reads every TCP socket, and continues if its request is dropped.
    static SEARCH_LOCK: Mutex<()> = Mutex::const_new(());
    let guard = SEARCH_LOCK.lock().await;
    let search = spawn_blocking(move || (has_privileged_socket(endpoints), drop(guard)).0);
    search.await.unwrap_or(false)
}

fn has_privileged_socket(Endpoints { client, server }: Endpoints) -> bool {
    let to_canonical = |address: SocketAddr| (address.ip().to_canonical(), address.port());
    let Ok(process) = Process::myself() else { return false };
    [process.tcp(), process.tcp6()].into_iter().flatten().flatten().any(|socket| {
        [socket.local_address, socket.remote_address].map(to_canonical)
            == [client, server].map(to_canonical)
            // A closed socket has no inode, and is listed as root's.
            && socket.inode != 0
            && [0, rustix::process::geteuid().as_raw()].contains(&socket.uid)
    })
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// K40.
    #[test]
    fn only_an_open_socket_of_this_user_or_root_is_privileged() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connect = || {
            let server = listener.local_addr().unwrap();
            let stream = TcpStream::connect(server).unwrap();
            (Endpoints { client: stream.local_addr().unwrap(), server }, stream)
        };
        let (endpoints, stream) = connect();
        assert!(has_privileged_socket(endpoints));
        drop(stream);
        assert!(!has_privileged_socket(endpoints));
        let (endpoints, stream) = connect();
        // Only root can give a socket to another user.
        let has_other_user = std::os::unix::fs::fchown(&stream, Some(54321), None).is_ok();
        assert_eq!(has_privileged_socket(endpoints), !has_other_user);
    }
}

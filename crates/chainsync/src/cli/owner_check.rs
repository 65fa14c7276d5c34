//! Keeps a token from another user who listens on the port of a stopped node.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::os::unix::fs::MetadataExt;

use chainsync::config::ConfigFile;
use procfs::net::{TcpNetEntry, TcpState};
use procfs::process::Process;
use ureq::unversioned::transport::{ConnectionDetails, Connector, Transport};

/// Fails a new connection if a socket at its address belongs to an unexpected user. It follows the
/// connect, so the listener cannot change afterward.
#[derive(Debug)]
pub(super) struct OwnerCheck {
    user_ids: Vec<u32>,
}

impl OwnerCheck {
    /// Expects root, this user, and the owners of the token files, `data_directory` and its commit record.
    pub(super) fn new(file: &ConfigFile) -> Self {
        let token_paths =
            [&file.api_read_token_file, &file.api_admin_token_file].into_iter().flatten();
        let store_paths = [file.data_directory.clone(), file.data_directory.join("commit")];
        let owners =
            token_paths.chain(&store_paths).filter_map(|path| Some(path.metadata().ok()?.uid()));
        Self { user_ids: owners.chain([0, rustix::process::geteuid().as_raw()]).collect() }
    }

    fn find_other_user(&self, server: SocketAddr) -> Option<u32> {
        let process = Process::myself().ok()?;
        let mut sockets =
            Vec::from_iter([process.tcp(), process.tcp6()].into_iter().flatten().flatten());
        let (server_ip, get_ip) =
            (server.ip().to_canonical(), |it: &TcpNetEntry| it.local_address.ip().to_canonical());
        let has_address = |socket: &TcpNetEntry| {
            let ip = get_ip(socket);
            ip == server_ip || (ip.is_unspecified() && ip.is_ipv4() == server_ip.is_ipv4())
        };
        // A socket without an inode is closed, or waits in a listener that has one.
        sockets.retain(|it| it.local_address.port() == server.port() && it.inode != 0);
        // Beside another listener of the address, one on `[::]` takes only IPv6.
        let has_listener = sockets.iter().any(|it| it.state == TcpState::Listen && has_address(it));
        let socket = sockets.iter().find(|it| {
            (has_address(it) || (!has_listener && get_ip(it) == Ipv6Addr::UNSPECIFIED))
                && !self.user_ids.contains(&it.uid)
        });
        socket.map(|socket| socket.uid)
    }
}

impl<In: Transport> Connector<In> for OwnerCheck {
    type Out = In;

    fn connect(
        &self,
        details: &ConnectionDetails<'_>,
        chained: Option<In>,
    ) -> Result<Option<In>, ureq::Error> {
        let Some(id) = details.addrs.iter().find_map(|it| self.find_other_user(*it)) else {
            return Ok(chained);
        };
        let message = format!(
            "the program on that port is of user {id}, who owns neither a token file nor \
             data_directory, so it gets no token; if it is the node, pass --token-file"
        );
        Err(io::Error::other(message).into())
    }
}

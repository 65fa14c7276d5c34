//! Keeps a token from another user who listens on the port of a stopped node.

use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use procfs::process::Process;
use ureq::unversioned::transport::{ConnectionDetails, Connector, Transport};

/// Fails a new connection if a socket at its address belongs to an unexpected user. It follows the
/// connect, so the listener cannot change afterward.
#[derive(Debug)]
pub(super) struct OwnerCheck {
    user_ids: Vec<u32>,
}

impl OwnerCheck {
    /// Expects root, this user, and the owners of `data_directory` and of its commit record.
    pub(super) fn new(data_directory: &Path) -> Self {
        let paths = [data_directory.to_owned(), data_directory.join("commit")];
        let owners = paths.into_iter().filter_map(|path| Some(path.metadata().ok()?.uid()));
        Self { user_ids: owners.chain([0, rustix::process::geteuid().as_raw()]).collect() }
    }

    fn find_other_user(&self, server: SocketAddr) -> Option<u32> {
        let process = Process::myself().ok()?;
        let mut sockets = [process.tcp(), process.tcp6()].into_iter().flatten().flatten();
        let socket = sockets.find(|socket| {
            let ip = socket.local_address.ip().to_canonical();
            socket.local_address.port() == server.port()
                && (ip.is_unspecified() || ip == server.ip().to_canonical())
                // A socket without an inode is closed, or waits in a listener that has one.
                && socket.inode != 0
                && !self.user_ids.contains(&socket.uid)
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
            "the program on that port is of user {id}, who does not own data_directory, so it gets \
             no token; if it is the node, pass --token-file"
        );
        Err(io::Error::other(message).into())
    }
}

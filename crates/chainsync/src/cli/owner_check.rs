//! Keeps a token from another user who listens on the port of a stopped node.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use chainsync::config::ConfigFile;
use procfs::net::{TcpNetEntry, TcpState};
use procfs::process::Process;
use ureq::Agent;
use ureq::config::ConfigBuilder;
use ureq::typestate::AgentScope;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{ConnectionDetails, Connector, TcpConnector, Transport};

/// Returns an agent that runs `check` after each connect. `timeout` limits each phase of a request
/// and excludes `check`, because the kernel's list of sockets can take seconds on a busy host.
pub(super) fn create_checked_agent(
    config: ConfigBuilder<AgentScope>,
    timeout: Duration,
    check: impl Connector<<TcpConnector as Connector>::Out>,
) -> Agent {
    let config = config
        .timeout_global(None)
        .timeout_connect(Some(timeout))
        .timeout_send_request(Some(timeout))
        .timeout_send_body(Some(timeout))
        .timeout_recv_response(Some(timeout))
        .timeout_recv_body(Some(timeout));
    let connector = ().chain(TcpConnector::default()).chain(check);
    Agent::with_parts(config.build(), connector, DefaultResolver::default())
}

/// Fails a new connection if a socket at its address belongs to an unexpected user. It follows the
/// connect, so the listener cannot change afterward.
#[derive(Debug)]
pub(super) struct OwnerCheck {
    user_ids: Vec<u32>,
}

impl OwnerCheck {
    /// Expects root, this user, and the owners of `data_directory`, its commit record the config's file of the
    /// most privileged token, and `token_file`.
    pub(super) fn new(file: &ConfigFile, token_file: Option<&PathBuf>) -> Self {
        let token_path = file.api_admin_token_file.as_ref().or(file.api_read_token_file.as_ref());
        let store_paths = [file.data_directory.clone(), file.data_directory.join("commit")];
        let owners = token_path
            .into_iter()
            .chain(token_file)
            .chain(&store_paths)
            .filter_map(|path| Some(path.metadata().ok()?.uid()));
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
            "the program on that port is of user {id}, who owns neither data_directory nor the \
             file of the most privileged token, so it gets no token; if it is the node, pass both --api and --token-file"
        );
        Err(io::Error::other(message).into())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);

    #[derive(Debug)]
    struct SlowCheck;

    impl<In: Transport> Connector<In> for SlowCheck {
        type Out = In;

        fn connect(
            &self,
            _: &ConnectionDetails<'_>,
            chained: Option<In>,
        ) -> Result<Option<In>, ureq::Error> {
            std::thread::sleep(TIMEOUT);
            Ok(chained)
        }
    }

    /// Bug 8501. The listener never replies.
    #[test]
    fn timeout_excludes_a_slow_check_and_ends_the_wait_for_a_reply() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let config = Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT));
        let agent = create_checked_agent(config, TIMEOUT, SlowCheck);
        let result = agent.get(format!("http://{}/", listener.local_addr().unwrap())).call();
        let is_expected = matches!(result, Err(ureq::Error::Timeout(ureq::Timeout::RecvResponse)));
        assert!(is_expected, "{result:?}");
        let mut request = String::new();
        listener.accept().unwrap().0.read_to_string(&mut request).unwrap();
        assert!(request.starts_with("GET / "), "{request:?}");
    }
}

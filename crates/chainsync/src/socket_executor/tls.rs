//! TLS 1.3 with a certificate on each side, for an engine on another host.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use socket2::{SockRef, TcpKeepalive};

use crate::tls_files::{
    create_provider, describe_file_error, describe_key_mismatch, read_certificates,
    read_private_key,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The connection ends once the other host has taken nothing for this long. Otherwise the kernel
/// retransmits to a failed host for 15 minutes, at intervals of up to two.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// Encrypted bytes that wait for the socket.
const OUTPUT_BUFFER_LENGTH: usize = 256 << 10;

/// An engine that listens with TLS. The files are PEM, and are read again for each connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TlsEndpoint {
    /// `host:port`. The engine's certificate must name that host.
    pub address: String,
    /// The node's certificate, followed by any intermediate ones.
    pub certificate_file: PathBuf,
    /// The node's private key.
    pub key_file: PathBuf,
    /// The only certificates that the node trusts: the engine's own, or its issuer's.
    pub ca_file: PathBuf,
}

impl TlsEndpoint {
    /// Checks the host name and the files, without connecting.
    pub fn validate(&self) -> io::Result<()> {
        self.create_client().map(drop)
    }

    fn create_client(&self) -> io::Result<ClientConnection> {
        let host =
            self.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
        let name = ServerName::try_from(host.to_owned())
            .map_err(|error| io::Error::other(format!("address {:?}: {error}", self.address)))?;
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates("ca_file", &self.ca_file)? {
            roots
                .add(certificate)
                .map_err(|error| describe_file_error("ca_file", &self.ca_file, error))?;
        }
        let certificates = read_certificates("certificate_file", &self.certificate_file)?;
        let config = ClientConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_root_certificates(roots)
            .with_client_auth_cert(certificates, read_private_key(&self.key_file)?)
            .map_err(describe_key_mismatch)?;
        let mut client = ClientConnection::new(Arc::new(config), name).map_err(io::Error::other)?;
        client.set_buffer_limit(Some(OUTPUT_BUFFER_LENGTH));
        Ok(client)
    }

    /// Returns a non-blocking stream, whose first reads and writes perform the handshake.
    pub(super) fn connect(&self) -> io::Result<TlsStream> {
        let (client, mut result) = (self.create_client()?, Err(ErrorKind::NotFound.into()));
        for address in self.address.to_socket_addrs()? {
            result = result
                .or_else(|_: io::Error| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
        }
        let socket = result?;
        let options = SockRef::from(&socket);
        options.set_nonblocking(true)?;
        options.set_tcp_nodelay(true)?;
        options.set_tcp_keepalive(
            &TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL),
        )?;
        options.set_tcp_user_timeout(Some(SILENCE_TIMEOUT))?;
        // A close revokes the unsent blocks, so it must not wait behind them.
        options.set_linger(Some(Duration::ZERO))?;
        Ok(TlsStream { client, socket })
    }
}

/// Unlike `rustls::StreamOwned`, reads while output is blocked, as the protocol requires.
#[derive(Debug)]
pub(super) struct TlsStream {
    client: ClientConnection,
    socket: TcpStream,
}

impl Read for TlsStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.client.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result,
            }
            if self.client.read_tls(&mut self.socket)? == 0 {
                return Ok(0);
            }
            let result = self.client.process_new_packets();
            // Sends the handshake's reply or an alert. A lasting error also fails the next read.
            self.flush().ok();
            result.map_err(|error| io::Error::other(format!("TLS: {error}")))?;
        }
    }
}

impl Write for TlsStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(buffer)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.flush()?;
        self.client.writer().write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.client.wants_write() {
            self.client.write_tls(&mut self.socket)?;
        }
        Ok(())
    }
}

impl AsFd for TlsStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

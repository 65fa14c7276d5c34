//! Matches accepted sockets with the offers of a server's connections.

use std::collections::HashMap;
use std::io::{self, Write};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::Budget;
use chainsync_core::wire::{MAX_SUBFLOW_COUNT, SubflowToken};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::MAGIC;

const JOIN_LENGTH: usize = MAGIC.len() + size_of::<SubflowToken>();
/// A dialer sends its first bytes with the end of the TCP handshake. This allows a retransmission.
const JOIN_TIMEOUT: Duration = Duration::from_secs(2);
const TOKEN_LIFETIME: Duration = Duration::from_secs(8);
const PARTIAL_JOIN_RETRY_DELAY: Duration = Duration::from_millis(10);

#[derive(Debug)]
struct Offer {
    /// The address of the primary connection, which the subflow must share.
    remote_ip: IpAddr,
    created_at: Instant,
    /// Present from the join until the dialer confirms it.
    stream: Option<std::net::TcpStream>,
}

#[derive(Debug, Default)]
struct State {
    offers: HashMap<SubflowToken, Offer>,
    /// The addresses of the accepted sockets whose first bytes are awaited.
    inspected_ips: Vec<IpAddr>,
    /// The subflows and offers of each sender that has any.
    counts: HashMap<u64, usize>,
    /// Bytes in the last tick of each sender whose sockets were full.
    backlogged_rates: HashMap<u64, usize>,
    sender_count: u64,
}

/// What the [`super::SubflowSender`]s of one server share.
#[derive(Debug)]
pub struct SubflowListener {
    max_count: usize,
    /// Covers the send buffers, and the bytes of its root that they leave free.
    pub(super) memory: (Budget, usize),
    state: Mutex<State>,
}

/// Counts one accepted socket against the offers to its address.
#[derive(Debug)]
struct Inspection(Arc<SubflowListener>, IpAddr);

impl Drop for Inspection {
    fn drop(&mut self) {
        let ips = &mut self.0.state.lock().inspected_ips;
        if let Some(index) = ips.iter().position(|ip| *ip == self.1) {
            ips.swap_remove(index);
        }
    }
}

impl SubflowListener {
    /// Creates the state of a server that has at most `max_count` subflows.
    pub fn new(max_count: usize) -> Arc<Self> {
        Self::with_budget(max_count, Budget::new(usize::MAX), 0)
    }

    /// The same with send buffers that are reserved in `budget`, and leave `headroom` bytes free.
    pub(crate) fn with_budget(max_count: usize, budget: Budget, headroom: usize) -> Arc<Self> {
        Arc::new(Self { max_count, memory: (budget, headroom), state: Mutex::default() })
    }

    /// Returns `stream` at once as an error unless a subflow from `remote_ip` is expected.
    /// Otherwise the future takes it if it is a subflow, and returns it unread if not.
    pub fn intercept_stream(
        self: &Arc<Self>,
        stream: TcpStream,
        remote_ip: IpAddr,
    ) -> Result<impl Future<Output = Option<TcpStream>> + use<>, TcpStream> {
        let (mut state, remote_ip) = (self.state.lock(), remote_ip.to_canonical());
        let is_open = |offer: &&Offer| offer.remote_ip == remote_ip && offer.stream.is_none();
        let inspected_count = state.inspected_ips.iter().filter(|ip| **ip == remote_ip).count();
        if state.offers.values().filter(is_open).count() <= inspected_count {
            return Err(stream);
        }
        state.inspected_ips.push(remote_ip);
        let inspection = Inspection(self.clone(), remote_ip);
        Ok(async move {
            let inspection = inspection;
            let Ok(Ok(Some(token))) = timeout(JOIN_TIMEOUT, peek_token(&stream)).await else {
                return Some(stream);
            };
            // A refused subflow is closed, which its dialer sees.
            inspection.0.join_stream(stream, remote_ip, token).ok();
            None
        })
    }

    fn join_stream(&self, stream: TcpStream, ip: IpAddr, token: SubflowToken) -> io::Result<()> {
        stream.try_read(&mut [0; JOIN_LENGTH])?;
        let mut stream = stream.into_std()?;
        if let Some(offer) = self.state.lock().offers.get_mut(&token)
            && offer.remote_ip == ip
            && offer.created_at.elapsed() <= TOKEN_LIFETIME
            && offer.stream.is_none()
        {
            stream.write_all(&MAGIC)?;
            offer.stream = Some(stream);
        }
        Ok(())
    }

    pub(super) fn allocate_sender_id(&self) -> u64 {
        let mut state = self.state.lock();
        state.sender_count += 1;
        state.sender_count
    }

    pub(super) fn create_offer(&self, remote_ip: IpAddr) -> SubflowToken {
        let token = rand::random();
        let offer = Offer { remote_ip, created_at: Instant::now(), stream: None };
        self.state.lock().offers.insert(token, offer);
        token
    }

    /// Ends an offer, and returns the socket that has joined it.
    pub(super) fn remove_offer(&self, token: &SubflowToken) -> Option<std::net::TcpStream> {
        self.state.lock().offers.remove(token)?.stream
    }

    /// Sets the subflows of `sender` to `count`, as far as its equal share and the free part of the
    /// total allow. Returns that number, and whether it may rise once others have shrunk.
    pub(super) fn resize_share(&self, sender: u64, count: usize) -> (usize, bool) {
        let counts = &mut self.state.lock().counts;
        counts.remove(&sender);
        let share = count.min(MAX_SUBFLOW_COUNT).min(self.max_count / (counts.len() + 1));
        let granted_count = share.min(self.max_count - counts.values().sum::<usize>());
        if share > 0 {
            counts.insert(sender, granted_count);
        }
        (granted_count, granted_count < share)
    }

    /// Records the `rate` of `sender` if its sockets were full, and returns the lowest such rate.
    pub(super) fn report_backlog(&self, sender: u64, rate: Option<usize>) -> Option<usize> {
        let rates = &mut self.state.lock().backlogged_rates;
        let Some(rate) = rate else { return rates.remove(&sender).and(None) };
        rates.insert(sender, rate);
        rates.values().copied().min()
    }
}

/// Returns the token that `stream` starts with, or `None` if it starts with anything else.
async fn peek_token(stream: &TcpStream) -> io::Result<Option<SubflowToken>> {
    let mut bytes = [0; JOIN_LENGTH];
    loop {
        let length = stream.peek(&mut bytes).await?;
        if length == 0 || !MAGIC.starts_with(&bytes[..length.min(MAGIC.len())]) {
            return Ok(None);
        } else if length == JOIN_LENGTH {
            return Ok(bytes.last_chunk().copied());
        }
        sleep(PARTIAL_JOIN_RETRY_DELAY).await;
    }
}

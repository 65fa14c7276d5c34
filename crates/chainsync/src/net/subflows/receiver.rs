//! The downloading end: dials the offered subflows, and reads payload bytes from them.

use std::io::{self, Read};
use std::net::{SocketAddr, TcpStream};

use chainsync_core::wire::SubflowToken;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{MAGIC, MAPPING_LENGTH, Mapping};
use crate::net::socket_options::set_receive_low_water_mark;
use crate::net::socket_reader::MAX_LOW_WATER_MARK;
use crate::net::{CONNECT_TIMEOUT, dial};

/// Ticks after which subflows beyond the requested number are closed, if the sender has not
/// closed them. It finishes its current payload first.
const MAX_EXCESS_TICK_COUNT: u32 = 20;

/// The subflows on which one connection receives. They are polled and not awaited, because every
/// packet would otherwise wake the thread, although only one subflow has the next byte.
#[derive(Debug, Default)]
pub(crate) struct SubflowReceiver {
    requested_count: usize,
    /// Offers that may still be dialed, so that a sender cannot cause dials at will.
    dial_credit: usize,
    dials: JoinSet<io::Result<(u32, TcpStream)>>,
    /// In the order of their confirmations, which is the sender's order too.
    subflows: Vec<(u32, TcpStream)>,
    excess_tick_count: u32,
    /// The unread part of the last mapping.
    mapping: Mapping,
}

impl SubflowReceiver {
    /// Records that `count` subflows in all were requested.
    pub(crate) fn set_requested_count(&mut self, count: usize) {
        self.remove_closed_subflows();
        self.requested_count = count;
        self.dial_credit = count.saturating_sub(self.subflows.len() + self.dials.len());
    }

    /// Dials `address`, the other end of the primary connection, if the offer was requested.
    pub(crate) fn handle_offer(&mut self, address: SocketAddr, id: u32, token: SubflowToken) {
        if let Some(credit) = self.dial_credit.checked_sub(1) {
            self.dial_credit = credit;
            self.dials.spawn(async move { Ok((id, join_subflow(address, token).await?)) });
        }
    }

    /// Returns the id of the next subflow to confirm, or `None` if no dial remains.
    pub(crate) async fn wait_for_join(&mut self) -> Option<u32> {
        loop {
            match self.dials.join_next().await? {
                Ok(Ok(subflow)) => return Some(self.subflows.push_mut(subflow).0),
                result => tracing::debug!(?result, "cannot open a subflow"),
            }
        }
    }

    /// Whether the next bytes of the payload are on a subflow, rather than a mapping.
    pub(crate) fn has_mapping(&self) -> bool {
        self.mapping.length > 0
    }

    /// Takes the mapping that `input` starts with, for a payload that lacks `remaining_length`
    /// bytes. Returns the consumed and the mapped length, or `None` if more input is needed.
    pub(crate) fn decode_mapping(
        &mut self,
        input: &[u8],
        remaining_length: usize,
    ) -> Result<Option<(usize, usize)>, String> {
        let Some(bytes) = input.first_chunk() else { return Ok(None) };
        self.mapping = Mapping::decode(*bytes);
        match self.mapping.length as usize {
            length if (1..=remaining_length).contains(&length) => {
                Ok(Some((MAPPING_LENGTH, length)))
            }
            length => Err(format!("mapping has length {length}, expected 1 to {remaining_length}")),
        }
    }

    /// Reads mapped bytes into `destination`, which is not empty. Returns their number, and
    /// whether the subflow has no more for now although its mapping is incomplete.
    pub(crate) fn read(&mut self, destination: &mut [u8]) -> io::Result<(usize, bool)> {
        let Mapping { id, length } = self.mapping;
        let Some((_, stream)) = self.subflows.iter_mut().find(|(other, _)| *other == id) else {
            return Err(io::Error::other(format!("mapping names subflow {id}, which is not open")));
        };
        let max_length = destination.len().min(length as usize);
        let length = match stream.read(&mut destination[..max_length]) {
            Ok(0) => return Err(io::Error::other(format!("subflow {id} was closed by the peer"))),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.mapping.length -= length as u32;
        Ok((length, length < max_length))
    }

    /// Counts one second, and closes the subflows that have ended. Fails if the kernel holds more
    /// than `expected_bytes` for them, because no reservation covers the rest.
    pub(crate) fn handle_tick(&mut self, expected_bytes: usize) -> io::Result<()> {
        self.remove_closed_subflows();
        let has_excess = self.subflows.len() > self.requested_count;
        self.excess_tick_count = if has_excess { self.excess_tick_count + 1 } else { 0 };
        if self.excess_tick_count > MAX_EXCESS_TICK_COUNT {
            self.subflows.truncate(self.requested_count);
        }
        let lengths = self.subflows.iter().map(|(_, stream)| rustix::io::ioctl_fionread(stream));
        match lengths.sum::<Result<u64, _>>()? {
            unread_bytes if unread_bytes > expected_bytes as u64 => Err(io::Error::other(format!(
                "subflows hold {unread_bytes} bytes, expected at most {expected_bytes}"
            ))),
            _ => Ok(()),
        }
    }

    /// No later mapping can name a subflow that was read to its end.
    fn remove_closed_subflows(&mut self) {
        self.subflows.retain(|(_, stream)| match stream.peek(&mut [0]) {
            Ok(length) => length > 0,
            Err(error) => error.kind() == io::ErrorKind::WouldBlock,
        });
    }
}

async fn join_subflow(address: SocketAddr, token: SubflowToken) -> io::Result<TcpStream> {
    let (mut stream, mut reply) = (dial(address, || ()).await?, [0; MAGIC.len()]);
    stream.write_all(&[&MAGIC[..], &token].concat()).await?;
    timeout(CONNECT_TIMEOUT, stream.read_exact(&mut reply)).await??;
    if reply != MAGIC {
        return Err(io::Error::other(format!("reply is {reply:02x?}, expected {MAGIC:02x?}")));
    }
    // Below this mark the kernel acknowledges unread bytes at once, and its buffer has room for it.
    set_receive_low_water_mark(&stream, MAX_LOW_WATER_MARK as libc::c_int)?;
    stream.into_std()
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;

    use chainsync_core::codec_harness::mutate_bytes;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const PAYLOAD_LENGTH: usize = 600;

    /// Returns subflows 0 and 1, each of which holds a payload of its id and has then ended.
    fn create_receiver() -> SubflowReceiver {
        let create_subflow = |id: u8| {
            let (local, mut remote) = UnixStream::pair().unwrap();
            remote.write_all(&[id; PAYLOAD_LENGTH]).unwrap();
            (id.into(), OwnedFd::from(local).into())
        };
        SubflowReceiver { subflows: [0, 1].map(create_subflow).into(), ..Default::default() }
    }

    /// Returns `None` on an error, or if `input` ends before the payload does.
    fn receive_payload(mut input: &[u8], rng: &mut SmallRng) -> Option<Vec<u8>> {
        let (mut receiver, mut payload) = (create_receiver(), Vec::new());
        while payload.len() < PAYLOAD_LENGTH || receiver.has_mapping() {
            if receiver.has_mapping() {
                let mut buffer = vec![0xff; rng.random_range(1..PAYLOAD_LENGTH)];
                let (length, _) = receiver.read(&mut buffer).ok()?;
                payload.extend(&buffer[..length]);
            } else {
                let result = receiver.decode_mapping(input, PAYLOAD_LENGTH - payload.len());
                input = &input[result.ok()??.0..];
            }
        }
        Some(payload)
    }

    #[test]
    fn mutated_mappings_give_exactly_the_payload_that_they_name_or_none() {
        let (mut rng, mut accepted_count) = (SmallRng::seed_from_u64(1), 0);
        let mappings = [(0, 1), (1, 299), (0, 300), (1, 1), (1, 299)];
        let stream = mappings.map(|(id, length)| Mapping { id, length }.encode());
        for _ in 0..5000 {
            let input = mutate_bytes(stream.as_flattened(), &mut rng);
            let Some(payload) = receive_payload(&input, &mut rng) else { continue };
            let mappings = input.as_chunks().0.iter().map(|bytes| Mapping::decode(*bytes));
            let ids = mappings.flat_map(|it| std::iter::repeat_n(it.id, it.length as usize));
            assert!(payload.into_iter().map(u32::from).eq(ids.take(PAYLOAD_LENGTH)), "{input:?}");
            accepted_count += 1;
        }
        assert!((100..4000).contains(&accepted_count), "{accepted_count}");
    }
}

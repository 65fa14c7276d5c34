//! Decodes `addr` and `addrv2` (BIP155) messages in parts, since they exceed the input buffer.

use std::net::{IpAddr, SocketAddr};

use bitcoin::p2p::ServiceFlags;
use chainsync_core::wire::WireError;

use crate::reader::{ParseError, Reader};

/// Most entries that one connection may add: the reply to `getaddr` and a few announcements.
pub(crate) const MAX_ENTRIES_PER_CONNECTION: usize = 1100;
/// An entry has at most 512 address bytes. More input than this always holds a whole one.
const MAX_ENTRY_LENGTH: usize = 4 + 9 + 1 + 3 + 512 + 2;
const IPV4_NETWORK: u8 = 1;
const IPV6_NETWORK: u8 = 2;

/// An address message that is partly decoded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AddressStream {
    is_version_2: bool,
    remaining_length: usize,
    has_count: bool,
}

impl AddressStream {
    pub(crate) fn new(is_version_2: bool, length: usize) -> Self {
        Self { is_version_2, remaining_length: length, has_count: false }
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.remaining_length == 0
    }

    /// Consumes the whole entries at the front of `reader`, and returns the IP addresses among them
    /// that serve blocks with witnesses. Returns `None` if more input is needed.
    pub(crate) fn decode(
        &mut self,
        reader: &mut Reader<'_>,
    ) -> Result<Option<Vec<SocketAddr>>, WireError> {
        let available_length = self.remaining_length.min(reader.0.len());
        let (mut content, mut addresses) = (Reader(&reader.0[..available_length]), Vec::new());
        while !content.0.is_empty() {
            let mut next = content;
            match self.read_item(&mut next) {
                Ok(address) => addresses.extend(address),
                Err(ParseError::Truncated)
                    if available_length < self.remaining_length
                        && content.0.len() < MAX_ENTRY_LENGTH =>
                {
                    break;
                }
                Err(error) => return Err(error.into()),
            }
            content = next;
        }
        let length = available_length - content.0.len();
        reader.read_bytes(length)?;
        self.remaining_length -= length;
        Ok((length > 0).then_some(addresses))
    }

    /// Reads the count, which the message's length makes redundant, or an entry.
    fn read_item(&mut self, reader: &mut Reader<'_>) -> Result<Option<SocketAddr>, ParseError> {
        if !self.has_count {
            reader.read_size()?;
            self.has_count = true;
            return Ok(None);
        }
        let _time = reader.read_bytes(4)?;
        let (services, ip) = if self.is_version_2 {
            let services = reader.read_size()? as u64;
            let ip = match (reader.read_array()?, reader.read_sized_bytes()?) {
                ([IPV4_NETWORK], bytes) => <[u8; 4]>::try_from(bytes).ok().map(IpAddr::from),
                ([IPV6_NETWORK], bytes) => <[u8; 16]>::try_from(bytes).ok().map(IpAddr::from),
                _ => None,
            };
            (services, ip)
        } else {
            (u64::from_le_bytes(reader.read_array()?), Some(reader.read_array::<16>()?.into()))
        };
        let port = u16::from_be_bytes(reader.read_array()?);
        let services = ServiceFlags::from(services);
        let serves_blocks = services.has(ServiceFlags::WITNESS | ServiceFlags::NETWORK);
        Ok(ip.filter(|_| serves_blocks).map(|ip| SocketAddr::new(ip.to_canonical(), port)))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::consensus::serialize;
    use bitcoin::p2p::Address;
    use bitcoin::p2p::address::{AddrV2, AddrV2Message};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Offers `content` in steps of `step` bytes.
    fn decode_message(
        is_version_2: bool,
        content: &[u8],
        step: usize,
    ) -> Result<Vec<SocketAddr>, WireError> {
        let mut stream = AddressStream::new(is_version_2, content.len());
        let (mut start, mut end, mut addresses) = (0, 0, Vec::new());
        while !stream.is_complete() {
            assert!(end < content.len(), "the decoder waits for input beyond the message");
            end = content.len().min(end + step);
            let mut reader = Reader(&content[start..end]);
            addresses.extend(stream.decode(&mut reader)?.unwrap_or_default());
            start = end - reader.0.len();
            assert!(end - start < MAX_ENTRY_LENGTH);
        }
        Ok(addresses)
    }

    fn create_messages() -> ([Vec<u8>; 2], Vec<SocketAddr>) {
        let archive = ServiceFlags::WITNESS | ServiceFlags::NETWORK;
        let expected: Vec<SocketAddr> =
            vec!["192.0.2.1:8333".parse().unwrap(), "[2001:db8::1]:18333".parse().unwrap()];
        let entries =
            [(expected[0], archive), (expected[0], ServiceFlags::WITNESS), (expected[1], archive)];
        let first = entries.map(|(address, services)| (7_u32, Address::new(&address, services)));
        let convert = |(address, services): (SocketAddr, _)| {
            let addr = match address.ip() {
                IpAddr::V4(ip) => AddrV2::Ipv4(ip),
                IpAddr::V6(ip) => AddrV2::Ipv6(ip),
            };
            AddrV2Message { time: 7, services, addr, port: address.port() }
        };
        let mut second = entries.map(convert).to_vec();
        second.insert(
            1,
            AddrV2Message { addr: AddrV2::Unknown(99, vec![1; 512]), ..second[0].clone() },
        );
        ([serialize(&first.to_vec()), serialize(&second)], expected)
    }

    #[test]
    fn both_formats_decode_in_parts_of_any_length() {
        let (messages, expected) = create_messages();
        for (index, content) in messages.iter().enumerate() {
            for step in 1..=content.len() {
                assert_eq!(decode_message(index == 1, content, step).unwrap(), expected);
            }
        }
    }

    #[test]
    fn mutated_messages_end_in_a_result_or_an_error() {
        let (mut rng, mut error_count) = (SmallRng::seed_from_u64(1), 0);
        for index in 0..20_000 {
            let mut content = create_messages().0[index % 2].repeat(2);
            for _ in 0..4 {
                let offset = rng.random_range(0..100);
                content[offset] = rng.random();
            }
            content.truncate(rng.random_range(0..content.len()));
            let result = decode_message(index % 2 == 1, &content, rng.random_range(1..700));
            error_count += usize::from(result.is_err());
        }
        assert!((1..20_000).contains(&error_count), "{error_count}");
    }
}

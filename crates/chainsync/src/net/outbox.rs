//! The bytes that one connection has yet to send.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use chainsync_core::connection::Uplink;
use tokio::net::TcpStream;

use super::SubflowSender;
use super::unsent_limit::UnsentLimit;

/// Seconds that the socket may accept nothing.
const MAX_STALL_SECONDS: u32 = 15;
/// A payload must be sent within this time plus its length at [`MIN_BYTES_PER_SECOND`], because
/// it holds memory that other peers need.
const TRANSFER_GRACE_SECONDS: usize = 20;
const MIN_BYTES_PER_SECOND: usize = 20_000;
/// While memory is short, a blocked socket holds a payload for this long after its load. Longer,
/// and other peers wait; shorter, and payloads for distant peers are read from disk repeatedly.
const RELEASE_DELAY: Duration = Duration::from_millis(250);
/// The same after a reload. It delays no new request, because reloads have a quota of their own.
const RELOAD_RELEASE_DELAY: Duration = Duration::from_secs(1);
/// Seconds that one reload may take. No other frame can pass the unfinished reply.
const MAX_RELOAD_SECONDS: u32 = 20;

#[derive(Debug)]
enum Content {
    Loaded(Bytes),
    /// Freed while the socket was blocked, and loaded again once it is writable.
    Released {
        checksum: u32,
        reload_seconds: u32,
    },
}

/// The payload that is being sent.
#[derive(Debug)]
struct Transfer {
    length: usize,
    /// Bytes at the start of the control buffer that precede the unsent payload in the stream.
    prefix_length: usize,
    content: Content,
    /// A loaded payload is not released before this time.
    held_until: Duration,
    sent_length: usize,
    /// How many bytes the upload limit allows, and from when.
    turn: (usize, Duration),
    blocked_seconds: usize,
}

impl Transfer {
    fn needs_turn(&self) -> bool {
        self.turn.0 == 0 && self.sent_length < self.length
    }
}

/// The outcome of one write.
#[derive(Debug, Default)]
pub(super) struct Written {
    /// All bytes that the connection's own socket accepted.
    pub(super) stream_length: usize,
    pub(super) payload_length: usize,
    /// The length of the payload that this write completed.
    pub(super) completed_length: Option<usize>,
}

/// Holds at most one payload, so a control message waits for no other.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    transfer: Option<Transfer>,
    /// Whether the upload limit does not apply.
    pub(super) is_unlimited: bool,
    stalled_seconds: u32,
    /// Present while the socket is blocked: the time of the next check for a memory shortage.
    release_at: Option<Duration>,
}

impl Outbox {
    pub(super) fn is_between_payloads(&self) -> bool {
        self.transfer.is_none()
    }

    pub(super) fn has_loaded_payload(&self) -> bool {
        matches!(self.transfer, Some(Transfer { content: Content::Loaded(_), .. }))
    }

    pub(super) fn has_released_payload(&self) -> bool {
        matches!(self.transfer, Some(Transfer { content: Content::Released { .. }, .. }))
    }

    /// The time at which [`Outbox::try_release_payload`] is due, if the socket is blocked.
    pub(super) fn release_at(&self) -> Option<Duration> {
        self.release_at
    }

    /// Frees the payload if its hold time is over, the socket is blocked and memory is short.
    /// Returns whether the replies that follow it are to be freed too.
    pub(super) fn try_release_payload(&mut self, uplink: &Uplink, now: Duration) -> bool {
        let Some(release_at) = self.release_at.as_mut().filter(|time| **time <= now) else {
            return false;
        };
        *release_at = now + RELEASE_DELAY;
        let Some(transfer) = self.transfer.as_mut().filter(|_| uplink.has_shortage(now)) else {
            return false;
        };
        if let Content::Loaded(payload) = &transfer.content {
            transfer.content =
                Content::Released { checksum: crc32fast::hash(payload), reload_seconds: 0 };
        }
        true
    }

    /// Continues a released transfer. Returns `false` if `payload` does not start with the bytes
    /// that were released, as after a reorg. It is longer if the header chain has grown.
    pub(super) fn restore_payload(&mut self, payload: Bytes, now: Duration) -> bool {
        let Some(transfer) = &mut self.transfer else { return false };
        let actual = payload.get(..transfer.length).map(crc32fast::hash);
        let is_equal = matches!(transfer.content, Content::Released { checksum, .. } if actual == Some(checksum));
        if is_equal {
            transfer.content = Content::Loaded(payload.slice(..transfer.length));
            transfer.held_until = now + RELOAD_RELEASE_DELAY;
        }
        is_equal
    }

    fn is_reloading(&self) -> bool {
        self.has_released_payload() && self.release_at.is_none()
    }

    /// Sends `payload` after `prefix_length` control bytes, which end with its prefix.
    pub(super) fn start_transfer(&mut self, prefix_length: usize, payload: Bytes, now: Duration) {
        self.transfer = Some(Transfer {
            length: payload.len(),
            turn: (0, now),
            prefix_length,
            content: Content::Loaded(payload),
            held_until: now + RELEASE_DELAY,
            sent_length: 0,
            blocked_seconds: 0,
        });
    }

    /// Sends the rest of the payload without waiting. Returns how many of its bytes have no turn.
    pub(super) fn end_pacing(&mut self, now: Duration) -> usize {
        let Some(transfer) = &mut self.transfer else { return 0 };
        let length = transfer.length - transfer.sent_length;
        length - std::mem::replace(&mut transfer.turn, (length, now)).0
    }

    /// Returns the time from which something can be written, if anything is left.
    pub(super) fn schedule_write(
        &mut self,
        uplink: &Uplink,
        control: &[u8],
        now: Duration,
    ) -> Option<Duration> {
        if self.is_reloading() {
            return None;
        }
        let Some(transfer) = &mut self.transfer else {
            return (!control.is_empty()).then_some(now);
        };
        if transfer.needs_turn() {
            let length = transfer.length - transfer.sent_length;
            transfer.turn =
                if self.is_unlimited { (length, now) } else { uplink.acquire_turn(length, now) };
        }
        Some(transfer.turn.1)
    }

    /// Waits until a socket that [`Outbox::write`] needs is writable, or has failed.
    pub(super) async fn wait_until_writable(&self, stream: &TcpStream, subflows: &SubflowSender) {
        let mapped = self.transfer.as_ref().filter(|_| subflows.is_mapping());
        tokio::select! {
            _ = stream.writable(), if mapped.is_none_or(|it| it.prefix_length > 0) => {}
            () = subflows.wait_until_writable(), if mapped.is_some() => {}
        }
    }

    pub(super) fn write(
        &mut self,
        stream: &TcpStream,
        unsent_limit: &mut UnsentLimit,
        subflows: &mut SubflowSender,
        control: &mut Vec<u8>,
    ) -> io::Result<Written> {
        let (mut prefix_length, mut payload) = match &self.transfer {
            Some(Transfer {
                content: Content::Loaded(payload),
                prefix_length,
                sent_length,
                turn,
                ..
            }) => (*prefix_length, &payload[*sent_length..][..turn.0]),
            Some(_) => {
                self.release_at = None;
                return Ok(Written::default());
            }
            None => (control.len(), &[][..]),
        };
        let (mut mapped_length, mut is_blocked) = (0, false);
        if subflows.is_mapping() {
            let mut mappings = Vec::new();
            mapped_length = subflows.write(payload, &mut mappings)?;
            control.splice(prefix_length..prefix_length, mappings.iter().copied());
            prefix_length += mappings.len();
            (is_blocked, payload) = (mapped_length < payload.len(), &[]);
        }
        let length = match [&control[..prefix_length], payload] {
            [[], []] => 0,
            [prefix, payload] => match unsent_limit.try_write(stream, prefix, payload) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    is_blocked = true;
                    0
                }
                result => result?,
            },
        };
        if length + mapped_length > 0 {
            (self.stalled_seconds, self.release_at) = (0, None);
        }
        let control_length = length.min(prefix_length);
        control.drain(..control_length);
        let payload_length = mapped_length + length - control_length;
        let finished = self.transfer.take_if(|transfer| {
            transfer.prefix_length = prefix_length - control_length;
            transfer.turn.0 -= payload_length;
            transfer.sent_length += payload_length;
            // Whatever remains of the prefix is sent as ordinary control bytes.
            transfer.sent_length == transfer.length
        });
        if is_blocked {
            let held_until = self.transfer.as_ref().map(|transfer| transfer.held_until);
            self.release_at = self.release_at.or(held_until);
        }
        let completed_length = finished.map(|transfer| transfer.length);
        Ok(Written { stream_length: length, payload_length, completed_length })
    }

    /// Counts one second. Returns the reason to close the connection, if a deadline has passed.
    pub(super) fn count_second(&mut self, control: &[u8], now: Duration) -> Option<&'static str> {
        let (mut is_too_slow, is_reloading) = (false, self.is_reloading());
        match &mut self.transfer {
            Some(Transfer { content: Content::Released { reload_seconds, .. }, .. })
                if is_reloading =>
            {
                *reload_seconds += 1;
                return (*reload_seconds > MAX_RELOAD_SECONDS)
                    .then_some("the reply in transfer cannot be loaded again");
            }
            // Waiting for the upload limit is a local cause.
            Some(transfer) if transfer.needs_turn() || transfer.turn.1 > now => return None,
            Some(transfer) => {
                transfer.blocked_seconds += 1;
                is_too_slow = transfer.blocked_seconds
                    > TRANSFER_GRACE_SECONDS + transfer.length / MIN_BYTES_PER_SECOND;
            }
            None if control.is_empty() => return None,
            None => {}
        }
        self.stalled_seconds += 1;
        (is_too_slow || self.stalled_seconds > MAX_STALL_SECONDS)
            .then_some("the peer reads too slowly")
    }
}

#[cfg(test)]
mod tests {
    use chainsync_core::{Budget, Memory};

    use super::*;

    #[test]
    fn payload_is_released_in_a_shortage_and_restored_only_with_the_same_bytes() {
        let (uplink, now) =
            (Uplink::new(&Memory::with_max_body_length(Budget::new(0), 0), None), Duration::ZERO);
        let mut outbox = Outbox { release_at: Some(now), ..Outbox::default() };
        outbox.start_transfer(0, "abc".into(), now);
        assert!(!outbox.try_release_payload(&uplink, now));
        uplink.record_shortage(now);
        assert!(!outbox.try_release_payload(&uplink, now + RELEASE_DELAY / 2));
        assert!(outbox.try_release_payload(&uplink, now + RELEASE_DELAY));
        for other_payload in ["ab", "abd"] {
            assert!(
                !outbox.restore_payload(other_payload.into(), now) && outbox.has_released_payload()
            );
        }
        assert!(outbox.restore_payload("abcd".into(), now) && outbox.has_loaded_payload());
    }

    #[test]
    fn empty_payload_needs_no_turn() {
        let memory = Memory::with_max_body_length(Budget::new(0), 0);
        let (uplink, now) = (Uplink::new(&memory, Some(1000)), Duration::ZERO);
        (0..10).for_each(|_| _ = uplink.acquire_turn(1000, now));
        let mut outbox = Outbox::default();
        outbox.start_transfer(1, Bytes::new(), now);
        assert_eq!(outbox.schedule_write(&uplink, &[0], now), Some(now));
    }

    #[test]
    fn reload_has_a_deadline() {
        let (uplink, now) =
            (Uplink::new(&Memory::with_max_body_length(Budget::new(0), 0), None), Duration::ZERO);
        let mut outbox = Outbox { release_at: Some(now), ..Outbox::default() };
        outbox.start_transfer(0, "abc".into(), now);
        uplink.record_shortage(now);
        assert!(outbox.try_release_payload(&uplink, now));
        outbox.release_at = None;
        let deadline = (0..100).find(|_| outbox.count_second(&[], now).is_some());
        assert_eq!(deadline, Some(MAX_RELOAD_SECONDS));
    }
}

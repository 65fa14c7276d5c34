//! What a scripted peer sends, as descriptors that hold no body bytes.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use chainsync_core::RequestId;
use chainsync_core::pieces::{Outline, OutlineCache, PieceLayout, PieceRange};
use chainsync_core::wire::{Message, PayloadKind};

use crate::chain::Branch;

thread_local! {
    static OUTLINES: RefCell<OutlineCache> = RefCell::default();
}

/// The next item to send on a connection.
#[derive(Clone, Debug)]
pub enum Output {
    /// A message.
    Message(Message),
    /// Headers or bodies.
    Payload(Payload),
    /// This many pings.
    Pings(usize),
    /// The start of a frame that is longer than the protocol allows.
    OversizedFrame,
    /// This many random bytes.
    RandomBytes(usize),
}

/// The blocks in a payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// The headers at these heights; possibly none.
    Headers(Range<u64>),
    /// The bodies at these heights.
    Bodies(RangeInclusive<u64>),
    /// Pieces of the body at this height, and its outline.
    Pieces(u64, PieceRange),
}

/// A header or body reply.
#[derive(Clone, Debug)]
pub struct Payload {
    /// The request that it answers. A flooding peer invents it.
    pub id: RequestId,
    /// The chain that the blocks are on.
    pub branch: Arc<Branch>,
    /// The blocks.
    pub content: Content,
    /// The distance between headers.
    pub header_stride: usize,
    /// The last byte of the body at this height is inverted. For pieces it is their last byte,
    /// and the outline is forged to match.
    pub corrupt_height: Option<u64>,
    /// Its frame has the checksum of other bytes.
    pub has_wrong_checksum: bool,
    /// The peer disconnects after this many bytes of the payload.
    pub truncated_length: Option<usize>,
    /// After `truncated_length`, the peer sends nothing more and stays connected.
    pub stays_open: bool,
    /// The payload is sent as a frame that is slow to decode, if it is compressible.
    pub is_slow_frame: bool,
    /// The payload is sent at no more than this many bytes per second.
    pub max_rate: Option<u64>,
}

impl Payload {
    /// Describes a faithful reply.
    pub fn new(id: RequestId, branch: &Arc<Branch>, content: Content) -> Self {
        let (header_stride, branch) =
            (branch.rules().protocol.capabilities().header_stride, Arc::clone(branch));
        Self {
            id,
            branch,
            content,
            header_stride,
            corrupt_height: None,
            has_wrong_checksum: false,
            truncated_length: None,
            stays_open: false,
            is_slow_frame: false,
            max_rate: None,
        }
    }

    /// Whether it holds headers or bodies.
    pub fn kind(&self) -> PayloadKind {
        match self.content {
            Content::Headers(_) => PayloadKind::Headers,
            Content::Bodies(_) | Content::Pieces(..) => PayloadKind::Bodies,
        }
    }

    /// Returns the [`Message::BodyLengths`] that must precede it, if any.
    pub fn create_length_table(&self) -> Option<Message> {
        let Content::Bodies(heights) = &self.content else { return None };
        let lengths = self.branch.plan_run(heights.clone())?.table;
        (lengths.len() > 1).then_some(Message::BodyLengths { id: self.id, lengths })
    }

    /// Returns the length that its frame announces.
    pub fn compute_length(&self) -> usize {
        match &self.content {
            Content::Headers(heights) => {
                heights.end.saturating_sub(heights.start) as usize * self.header_stride
            }
            Content::Bodies(heights) => self.branch.sum_body_lengths(heights.clone()),
            Content::Pieces(height, pieces) => {
                self.get_layout().compute_reply_length(self.branch.get_body_length(*height), pieces)
            }
        }
    }

    /// Returns how the chain's bodies are divided.
    pub fn get_layout(&self) -> PieceLayout {
        PieceLayout::new(&*self.branch.rules().chain)
    }

    fn append_pieces(&self, height: u64, pieces: &PieceRange, output: &mut Vec<u8>) {
        let (branch, layout, start) = (&self.branch, self.get_layout(), output.len());
        let (hash, offsets) =
            (branch.get_hash(height), layout.locate_pieces(branch.get_body_length(height), pieces));
        let is_corrupt = self.corrupt_height.is_some();
        let is_derivable = layout.piece_length().is_multiple_of(branch.rules().body_part_length);
        let outline = match OUTLINES.with_borrow(|outlines| outlines.get(&hash)) {
            Some(outline) if is_derivable && !is_corrupt => {
                output.resize(start + offsets.len(), 0);
                branch.write_body(height, offsets.start, &mut output[start..]);
                outline.encode()
            }
            _ => {
                let mut body = branch.create_body(height);
                if let Some(byte) = body[..offsets.end].last_mut().filter(|_| is_corrupt) {
                    *byte = !*byte;
                }
                output.extend_from_slice(&body[offsets]);
                let outline = Outline::compute(layout, &body);
                if !is_corrupt {
                    OUTLINES.with_borrow_mut(|outlines| outlines.insert(hash, outline.clone()));
                }
                outline.encode()
            }
        };
        output.extend(outline);
    }

    /// Appends the whole payload, including any corruption but ignoring truncation.
    pub fn append_bytes(&self, output: &mut Vec<u8>) {
        match &self.content {
            Content::Headers(heights) => {
                self.branch.append_headers(heights.clone(), self.header_stride, output)
            }
            Content::Pieces(height, pieces) => self.append_pieces(*height, pieces, output),
            Content::Bodies(heights) => {
                for height in heights.clone() {
                    let start = output.len();
                    output.resize(start + self.branch.get_body_length(height), 0);
                    let body = &mut output[start..];
                    self.branch.write_body(height, 0, body);
                    if self.corrupt_height == Some(height)
                        && let Some(byte) = body.last_mut()
                    {
                        *byte = !*byte;
                    }
                }
            }
        }
    }
}

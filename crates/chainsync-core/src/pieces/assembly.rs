//! A body whose pieces are arriving, and the record of who vouched for which content.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::{Outline, PieceLayout, PieceRange, create_mask};
use crate::{BlockHash, BodyError, Chain, PeerId, RequestId, Reservation, round_up_capacity};

/// Consecutive pieces of a body that is being assembled.
#[derive(Clone, Debug)]
pub struct BodyPart {
    /// Where the pieces go.
    pub assembly: Arc<Assembly>,
    /// Not empty.
    pub pieces: PieceRange,
}

/// How much of its run a request asks for.
#[derive(Clone, Debug, Default)]
pub enum BodyScope {
    /// Every body.
    #[default]
    Whole,
    /// Some pieces of its only body.
    Part(BodyPart),
    /// Its only body, which then shows who sent false pieces to this assembly.
    Audit(Arc<Assembly>),
}

/// How far an [`Assembly`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AssemblyState {
    /// It holds this set of pieces.
    Partial(u128),
    /// The reply to this request completed it. The driver now verifies and writes the body.
    Complete(PeerId, RequestId),
    /// Two senders disagree on the outline. The pieces are dropped, and the body is fetched whole.
    Disputed,
}

/// A body's length and BLAKE3 hash.
type Digest = (usize, [u8; 32]);

#[derive(Debug)]
struct Content {
    state: AssemblyState,
    /// The first outline that arrived. Every piece in `buffer` matches it.
    outline: Option<Outline>,
    /// What each sender said the body is. A request adds at most one entry.
    claims: BTreeSet<(PeerId, Digest)>,
    /// That of the body that matches the header.
    true_digest: Option<Digest>,
    /// The driver's type. Declared before `reservation`, so that it is dropped first.
    buffer: Option<Box<dyn Any + Send>>,
    reservation: Option<Reservation>,
}

/// Collects the pieces of one body. The coordinator and the driver's threads share it.
#[derive(Debug)]
pub struct Assembly {
    layout: PieceLayout,
    /// What the header commits to.
    body_length: Option<usize>,
    root: Option<[u8; 32]>,
    content: Mutex<Content>,
}

impl Assembly {
    /// `reservation` covers a buffer for the longest body that `header` allows, and the header.
    pub(crate) fn new(chain: &dyn Chain, header: &[u8], reservation: Reservation) -> Self {
        let body_length = chain.parse_header(header).body_length.map(|length| length as usize);
        let root = body_length.and(chain.find_body_blake3(header));
        Self::with_commitment(PieceLayout::new(chain), body_length, root, reservation)
    }

    pub(crate) fn with_commitment(
        layout: PieceLayout,
        body_length: Option<usize>,
        root: Option<[u8; 32]>,
        reservation: Reservation,
    ) -> Self {
        let content = Mutex::new(Content {
            state: AssemblyState::Partial(0),
            outline: None,
            claims: BTreeSet::new(),
            true_digest: None,
            buffer: None,
            reservation: Some(reservation),
        });
        Self { layout, body_length, root, content }
    }

    /// How the body is divided.
    pub fn layout(&self) -> PieceLayout {
        self.layout
    }

    /// Whether the header proves each piece, so that pieces may be relayed.
    pub fn has_proven_pieces(&self) -> bool {
        self.root.is_some()
    }

    /// Returns how far the assembly is.
    pub fn get_state(&self) -> AssemblyState {
        self.content.lock().state
    }

    /// Returns the length according to the header, or else to the first reply.
    pub fn find_body_length(&self) -> Option<usize> {
        self.body_length.or_else(|| Some(self.content.lock().outline.as_ref()?.body_length))
    }

    /// Checks the reply for `pieces` as far as the header allows. Returns its outline and data.
    pub fn verify_reply<'a>(
        &self,
        pieces: &PieceRange,
        reply: &'a [u8],
    ) -> Result<(Outline, &'a [u8]), BodyError> {
        let (outline, data) = Outline::parse_reply(self.layout, pieces, reply)?;
        if self.body_length.is_some_and(|length| length != outline.body_length)
            || self.root.is_some_and(|root| root != outline.root)
        {
            return Err(BodyError(format!(
                "the hashes of pieces {pieces:?} differ from the header"
            )));
        }
        Ok((outline, data))
    }

    /// Adds `pieces`, which passed [`Assembly::verify_reply`]. `allocate` gets the body length, and
    /// `write` copies the pieces to their offset. Returns the buffer if that completes the body.
    pub fn insert_pieces<B: Any + Send>(
        &self,
        (peer, request): (PeerId, RequestId),
        (outline, pieces): (Outline, &PieceRange),
        allocate: impl FnOnce(usize) -> Option<B>,
        write: impl FnOnce(&mut B, usize),
    ) -> Option<(B, Reservation)> {
        let content = &mut *self.content.lock();
        let digest @ (length, _) = (outline.body_length, outline.root);
        content.claims.insert((peer, digest));
        let AssemblyState::Partial(mask) = content.state else { return None };
        let first = content.outline.get_or_insert(outline);
        if (first.body_length, first.root) != digest {
            (content.state, content.buffer) = (AssemblyState::Disputed, None);
            content.reservation = None;
            return None;
        }
        if content.buffer.is_none() {
            content.buffer = Some(Box::new(allocate(length)?));
            let max_length = self.body_length.unwrap_or(self.layout.max_body_length);
            let reservation = content.reservation.as_mut()?;
            reservation.shrink_to(
                reservation.bytes() + round_up_capacity(length) - round_up_capacity(max_length),
            );
        }
        write(
            content.buffer.as_mut()?.downcast_mut()?,
            self.layout.locate_pieces(length, pieces).start,
        );
        let all = create_mask(&(0..self.layout.count_pieces(length)));
        content.state = AssemblyState::Partial((mask | create_mask(pieces)) & all);
        if content.state != AssemblyState::Partial(all) {
            return None;
        }
        content.state = AssemblyState::Complete(peer, request);
        Some((*content.buffer.take()?.downcast().ok()?, content.reservation.take()?.into_parent()))
    }

    /// Calls `read` with the buffer, if it has all of `pieces` and they are proven.
    pub fn read_pieces<B: Any, T>(
        &self,
        pieces: &PieceRange,
        read: impl FnOnce(&B, &Outline) -> T,
    ) -> Option<T> {
        let content = self.content.lock();
        let AssemblyState::Partial(mask) = content.state else { return None };
        let (buffer, outline) =
            (content.buffer.as_ref()?.downcast_ref()?, content.outline.as_ref()?);
        (self.has_proven_pieces() && create_mask(pieces) & !mask == 0)
            .then(|| read(buffer, outline))
    }

    /// Records the length and BLAKE3 hash of a body that matches the header.
    pub fn record_valid_body(&self, body_length: usize, root: [u8; 32]) {
        self.content.lock().true_digest = Some((body_length, root));
    }

    pub(crate) fn list_senders(&self) -> BTreeSet<PeerId> {
        self.content.lock().claims.iter().map(|(peer, _)| *peer).collect()
    }

    /// Returns the senders that are proven to have lied, given that the body from `request` has
    /// just been found valid or not. An honest peer sends only what it has verified.
    pub(crate) fn find_liars(
        &self,
        request: (PeerId, RequestId),
        is_valid: bool,
    ) -> BTreeSet<PeerId> {
        let content = self.content.lock();
        let is_assembled = content.state == AssemblyState::Complete(request.0, request.1);
        let assembled = content.outline.as_ref().filter(|_| is_assembled);
        let is_false = |digest: Digest| {
            assembled.is_some_and(|it| ((it.body_length, it.root) == digest) != is_valid)
                || content.true_digest.is_some_and(|true_digest| true_digest != digest)
        };
        content
            .claims
            .iter()
            .filter(|(_, digest)| is_false(*digest))
            .map(|(peer, _)| *peer)
            .collect()
    }
}

/// Finds the live assemblies of a node by block hash, for serving.
#[derive(Debug, Default)]
pub struct AssemblyIndex(Mutex<BTreeMap<BlockHash, Weak<Assembly>>>);

impl AssemblyIndex {
    pub(crate) fn insert(&self, hash: BlockHash, assembly: &Arc<Assembly>) {
        let mut assemblies = self.0.lock();
        if assemblies.insert(hash, Arc::downgrade(assembly)).is_none() {
            assemblies.retain(|_, assembly| assembly.strong_count() > 0);
        }
    }

    /// Returns the assembly of the body of the block `hash`.
    pub fn get(&self, hash: &BlockHash) -> Option<Arc<Assembly>> {
        self.0.lock().get(hash)?.upgrade()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Budget;

    const LAYOUT: PieceLayout = PieceLayout { piece_length: 1024, max_body_length: 65_536 };
    const BODY: &[u8] = &[7; 3000];
    const FORGED_BODY: &[u8] = &[8; 3000];

    fn create_assembly(is_committed: bool) -> (Assembly, Budget) {
        let budget = Budget::new(65_536);
        let (length, root) =
            is_committed.then(|| (BODY.len(), *blake3::hash(BODY).as_bytes())).unzip();
        let reservation = budget.try_reserve(65_536, 0).unwrap();
        (Assembly::with_commitment(LAYOUT, length, root, reservation), budget)
    }

    /// Sends `pieces` of `body` from `peer`, and returns the body if that completes it.
    fn send_pieces(
        assembly: &Assembly,
        peer: u64,
        body: &[u8],
        pieces: PieceRange,
    ) -> Result<Option<Vec<u8>>, BodyError> {
        let data = &body[LAYOUT.locate_pieces(body.len(), &pieces)];
        let reply = [data, &Outline::compute(LAYOUT, body).encode()].concat();
        let (outline, data) = assembly.verify_reply(&pieces, &reply)?;
        let write =
            |buffer: &mut Vec<u8>, offset| buffer[offset..][..data.len()].copy_from_slice(data);
        let (request, allocate) = ((PeerId(peer), RequestId(0)), |length| Some(vec![0; length]));
        Ok(assembly.insert_pieces(request, (outline, &pieces), allocate, write).map(|it| it.0))
    }

    fn list_liars(assembly: &Assembly, peer: u64, is_valid: bool) -> Vec<u64> {
        assembly.find_liars((PeerId(peer), RequestId(0)), is_valid).iter().map(|it| it.0).collect()
    }

    fn is_served(assembly: &Assembly, pieces: PieceRange) -> bool {
        assembly.read_pieces(&pieces, |_: &Vec<u8>, _| ()).is_some()
    }

    #[test]
    fn committed_pieces_are_proven_one_by_one_and_served_before_the_rest_arrives() {
        let (assembly, _) = create_assembly(true);
        assert!(send_pieces(&assembly, 1, FORGED_BODY, 0..1).is_err());
        assert_eq!(send_pieces(&assembly, 2, BODY, 1..3), Ok(None));
        assert!(is_served(&assembly, 2..3) && !is_served(&assembly, 0..2));
        assert_eq!(send_pieces(&assembly, 3, BODY, 0..2), Ok(Some(BODY.to_vec())));
        assert_eq!(send_pieces(&assembly, 4, BODY, 0..1), Ok(None));
        assert!(list_liars(&assembly, 3, true).is_empty());
    }

    #[test]
    fn dispute_frees_memory_and_the_whole_body_names_only_the_liar() {
        let longer_body = &[7; 9000];
        for (first, second, expected) in
            [(BODY, FORGED_BODY, 2), (FORGED_BODY, BODY, 1), (longer_body, BODY, 1)]
        {
            let (assembly, budget) = create_assembly(false);
            assert_eq!(send_pieces(&assembly, 1, first, 0..1), Ok(None));
            assert!(!is_served(&assembly, 0..1));
            assert_eq!(budget.used(), round_up_capacity(first.len()));
            assert_eq!(send_pieces(&assembly, 2, second, 5..6), Ok(None));
            assert_eq!((assembly.get_state(), budget.used()), (AssemblyState::Disputed, 0));
            assert!(list_liars(&assembly, 3, false).is_empty());
            assembly.record_valid_body(BODY.len(), blake3::hash(BODY).into());
            assert_eq!(list_liars(&assembly, 4, true), [expected]);
        }
    }

    #[test]
    fn invalid_assembly_names_every_colluder_and_no_dissenter() {
        let (assembly, _) = create_assembly(false);
        assert_eq!(send_pieces(&assembly, 1, FORGED_BODY, 0..1), Ok(None));
        assert_eq!(send_pieces(&assembly, 2, FORGED_BODY, 1..9), Ok(Some(FORGED_BODY.to_vec())));
        assert_eq!(send_pieces(&assembly, 3, BODY, 1..2), Ok(None));
        assert_eq!(list_liars(&assembly, 2, false), [1, 2]);
    }
}

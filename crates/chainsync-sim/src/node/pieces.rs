//! Verifies and assembles pieces, whose bytes the simulator does not have.

use chainsync_core::pieces::{BodyPart, BodyScope, Outline, PieceLayout, PieceRange, create_mask};
use chainsync_core::{BlockHash, BodyError, BodyRequest, Event, PeerId, RequestId};

use super::driver::{Driver, Job, Outcome};
use crate::network::Content;

/// Stands for the BLAKE3 hash of the body that matches its header.
const VALID_ROOT: [u8; 32] = [0; 32];

/// Does what [`BodyRequest::verify`] does after it has accepted a body of `length` bytes.
pub(super) fn record_valid_body(request: &BodyRequest, length: usize) {
    if let BodyScope::Audit(assembly) = &request.scope {
        assembly.record_valid_body(length, VALID_ROOT);
    }
}

impl Driver<'_> {
    pub(super) fn verify_pieces(
        &mut self,
        (peer, id): (PeerId, RequestId),
        request: BodyRequest,
        content: &Content,
    ) -> Outcome {
        let (run, BodyScope::Part(BodyPart { assembly, pieces })) =
            (request.run, request.scope.clone())
        else {
            return Ok(());
        };
        let root = match content {
            Content::Pieces { hash, pieces: sent, is_forged }
                if (*hash, sent) == (run.last.hash, &pieces) =>
            {
                Some(if *is_forged { [pieces.end; 32] } else { VALID_ROOT })
            }
            _ => None,
        };
        let Some(root) = root.filter(|root| *root == VALID_ROOT || !assembly.has_proven_pieces())
        else {
            let result = Err(BodyError("piece hash mismatch".into()));
            return self.emit(Event::BodiesVerified { peer, request: id, run, result });
        };
        let length = self.environment.oracle[&run.last.hash].body_length as usize;
        let outline = Outline { body_length: length, root, piece_hashes: Vec::new() };
        match assembly.insert_pieces((peer, id), (outline, &pieces), |_| Some(()), |(), _| ()) {
            None => self.emit(Event::PiecesVerified { peer, request: id, run }),
            Some(((), reservation)) => {
                let (bodies, is_valid) = (request.into_assembled(reservation), root == VALID_ROOT);
                self.submit_verification(
                    length,
                    Job::VerifyBodies { peer, id, bodies, length, is_valid },
                );
                Ok(())
            }
        }
    }

    /// Counts the bytes of `pieces` that an honest peer had already sent.
    pub(super) fn count_received_pieces(&mut self, hash: BlockHash, pieces: &PieceRange) {
        let (facts, machine) = (&self.environment.oracle[&hash], &mut *self.machine);
        let (layout, length) =
            (PieceLayout::new(&*self.environment.chain), facts.body_length as usize);
        let is_complete = machine.received_heights.contains(&facts.height);
        let mask = machine.received_pieces.entry(facts.height).or_default();
        for index in pieces.clone().filter(|index| is_complete || *mask >> index & 1 == 1) {
            machine.redundant_body_bytes +=
                layout.locate_pieces(length, &(index..index + 1)).len() as u64;
        }
        *mask |= create_mask(pieces);
    }

    /// Counts the pieces that the arrival of a whole body of `length` bytes makes redundant.
    pub(super) fn count_replaced_pieces(&mut self, height: u64, length: usize) {
        let mask = self.machine.received_pieces.remove(&height).unwrap_or(0);
        let piece_length = PieceLayout::new(&*self.environment.chain).piece_length();
        if !self.machine.received_heights.contains(&height) {
            self.machine.redundant_body_bytes +=
                length.min(mask.count_ones() as usize * piece_length) as u64;
        }
    }
}

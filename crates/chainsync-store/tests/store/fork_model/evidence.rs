//! Brings a node to each state in which it knows of a heavier chain. It also compiles in release 0.4.0,
//! where it wrote the stores in `release_0_4_0`.

use super::*;

pub(super) const FORK_HEIGHT: u64 = 40;
pub(super) const HEAVIER: usize = 0;
pub(super) const LIGHTER: usize = 1;
pub(super) const INVALID: usize = 2;
/// The name of each state, and the node that gets into it.
pub(super) const CASES: [(&str, NodeKind); 7] = [
    ("deep_fork", NodeKind::Plain),
    ("replaced_chain", NodeKind::Plain),
    ("rewound_chain", NodeKind::Plain),
    ("future_rival", NodeKind::Plain),
    ("sidecar_rival", NodeKind::Sidecar),
    ("source_tips", NodeKind::Signer),
    ("forked_sources", NodeKind::Signer),
];

impl Model {
    pub(super) fn for_case(name: &str, kind: NodeKind) -> Self {
        let mut heavier = draw_branches(&mut StdRng::seed_from_u64(0)).remove(0);
        let lighter = heavier.create_fork(FORK_HEIGHT, 95, 1);
        let invalid = Branch {
            invalid_height: Some(FORK_HEIGHT + 1),
            ..heavier.create_fork(FORK_HEIGHT, 110, 2)
        };
        for index in
            (FORK_HEIGHT as usize + 1..heavier.hashes.len()).filter(|_| name == "future_rival")
        {
            heavier.headers[index] =
                encode_header(heavier.hashes[index - 1], 1, 1000 + index as u64, 0);
            heavier.hashes[index] = CHAIN.hash_header(&heavier.headers[index]);
        }
        Self {
            chain: TestChain::AnyTimestamps,
            ..Self::new(0, kind, vec![heavier, lighter, invalid])
        }
    }

    /// Runs `node` for 40 s beside only the peer at `index`.
    pub(super) fn run_beside(
        &mut self,
        node: &mut Coordinator<Store>,
        index: usize,
        serves_bodies: bool,
    ) {
        for (other_index, branch) in self.branches.iter_mut().enumerate() {
            (branch.is_up, branch.serves_bodies) = (other_index == index, serves_bodies);
        }
        self.run_steps(node, 400);
    }

    pub(super) fn write_evidence(&mut self, name: &str) {
        let mut node = self.start_node();
        let steps: &[_] = match name {
            "deep_fork" | "forked_sources" => &[(LIGHTER, true), (HEAVIER, true)],
            "rewound_chain" => &[(HEAVIER, true)],
            "future_rival" => &[(LIGHTER, false), (HEAVIER, false)],
            _ => &[(HEAVIER, false), (INVALID, false)],
        };
        for &(index, serves_bodies) in steps {
            self.run_beside(&mut node, index, serves_bodies);
            if (name, index) == ("forked_sources", LIGHTER) {
                let (branch, peer) =
                    (&self.branches[index], *self.connections.keys().next().unwrap());
                let keys = [1, 2].map(|byte| SigningKey::from_secret(&[byte; 32]));
                let message = Message::Signatures(
                    keys.map(|it| it.sign_block(branch.hashes[0], branch.get_block(85))).into(),
                );
                node.handle_event(self.read_clocks(), Event::Message { peer, message }).unwrap();
                self.run_steps(&mut node, 10);
            }
        }
        if name == "rewound_chain" {
            node.storage().rewind(FORK_HEIGHT).unwrap();
        }
    }

    /// Returns a state at genesis with every list that is no chain record.
    pub(super) fn create_full_state(&self) -> CommitState {
        let [genesis, signed, other] = [0, 1, 2].map(|it| self.branches[HEAVIER].get_block(it));
        let signature = SigningKey::from_secret(&[1; 32]).sign_block(genesis.hash, signed);
        let mut state = CommitState::at_genesis(genesis);
        state.invalid_blocks = (1..=100).map(|height| BlockId { height, ..other }).collect();
        state.signatures = vec![signature; CommitState::MAX_SIGNATURES];
        state.signer_conflict =
            Some(chainsync_core::SignerConflict { signed, other, max_fork_height: Some(1) });
        let signer = &mut state.signer;
        (signer.is_from_signer, signer.unsourced_work, signer.quorum_height) =
            (true, Some(Work::from(7)), Some(8));
        signer
            .signed_branches
            .push(chainsync_core::SignedBranch { signature, headers: GENESIS.into() });
        state
    }
}

"""The audit's chain rules and frames agree with the test vectors in docs/reference/protocol.md."""

import unittest

from native import (
    ZERO_HASH,
    ChainSpec,
    Header,
    compute_execution_digest,
    compute_next_state,
    derive_body,
    has_negative_amount,
    hash_bytes,
)
from wire import Claim, encode_get_bodies, encode_get_headers, encode_hello

GENESIS_HASH = "0aa2e46c74a3fa9662ccdf26361d86db4a0dc16f4f0a5bfba2e29f1907e4b7e4"
BLOCK_HASH = "526759affcfb3b02cd1cc3dde90c8658fa42f47112161b0431712521b9871137"
STATE = "1b8d179379c0ca1bfdfbe2d498dca69d57ea43fd3897204e8cf4b5f3fe0e980c"


class NativeTest(unittest.TestCase):
    def test_block_vectors(self) -> None:
        genesis = ChainSpec().build_genesis()
        self.assertEqual(genesis.hash.hex(), GENESIS_HASH)
        body = bytes(index % 127 for index in range(600))
        header = Header(genesis.hash, hash_bytes(body), 1_700_000_000, 32, len(body)).mine()
        self.assertEqual((header.nonce, header.hash.hex()), (32, BLOCK_HASH))
        digest = compute_execution_digest(body)
        self.assertEqual(digest, 0xDA427F9C057503AF)
        self.assertEqual(compute_next_state(ZERO_HASH, header.hash, digest).hex(), STATE)

    def test_frame_vectors(self) -> None:
        genesis_hash, block_hash = bytes.fromhex(GENESIS_HASH), bytes.fromhex(BLOCK_HASH)
        frames = {
            encode_hello(genesis_hash, 7, Claim(1, block_hash, 33, 1)): (
                f"00 94000000 0100 0100 {GENESIS_HASH} 0700000000000000 0100000000000000 "
                f"{BLOCK_HASH} 21{'00' * 31} 0100000000000000 ffffffffffffffff "
                "0004000000000000 00000000 40b014f5"
            ),
            encode_get_headers(1, 2000, [(0, genesis_hash)]): (
                "2a 08000000 205f7b00 d3f01d58 "
                f"05 58000000 0100000000000000 d0070000 {'00' * 32} 01000000 0000000000000000 "
                f"{GENESIS_HASH}"
            ),
            encode_get_bodies(2, 1, 1, block_hash): (
                "2a 08000000 9afa7bb4 14e3f6b5 "
                f"09 34000000 0200000000000000 01000000 0100000000000000 {BLOCK_HASH}"
            ),
        }
        for frame, expected in frames.items():
            self.assertEqual(frame, bytes.fromhex(expected))

    def test_first_byte_of_extra_data_selects_an_invalid_body(self) -> None:
        self.assertFalse(has_negative_amount(derive_body(b"\0", 100_000)))
        self.assertTrue(has_negative_amount(derive_body(b"\1", 256)))

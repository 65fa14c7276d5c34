"""Real signers and followers, mock signers, and a check of every signature that is sent."""

import struct
import time
from collections.abc import Callable, Iterator, Sequence

from nacl.signing import SigningKey

from harness import ViolationError
from live_chain import Chain
from live_harness import LiveHarness, LiveNode
from live_peers import LivePeer
from reference import CONFIRMATION_DEPTH
from signers import KEYS, encode_signatures, generate_fleet_key
from wire import CHECKSUM_FRAME_LENGTH, FrameType, encode_frame

PUBLIC_KEYS = [bytes(key.verify_key).hex() for key in KEYS]
SIGNATURE_LAYOUT = struct.Struct("<32sQ32s64s")

BlockId = tuple[int, bytes]


def get_block_id(chain: Chain, depth: int = 0) -> BlockId:
    height = len(chain) - 1 - depth
    return height, chain[height].hash


def encode_any_signature(key: SigningKey, genesis_hash: bytes, block: BlockId) -> bytes:
    fields = struct.pack("<Q32s", *block)
    signature = key.sign(b"chainsync committed block 1\n" + genesis_hash + fields).signature
    entry = bytes(key.verify_key) + fields + signature
    return encode_frame(FrameType.SIGNATURES, struct.pack("<I", 1) + entry)


def encode_any_heartbeat(
    key: SigningKey,
    genesis_hash: bytes,
    blocks: tuple[BlockId, BlockId],
    is_synced: bool = True,
    clock_offset: float = 0,
    sequence: int | None = None,
) -> bytes:
    """`blocks` are the committed block and the tip."""
    now = time.time() + clock_offset
    sequence = int(now % 1 * 1e6) if sequence is None else sequence
    fields = struct.pack("<QIQ32sQ32s?", int(now), sequence, *blocks[0], *blocks[1], is_synced)
    signature = key.sign(b"chainsync heartbeat 1\n" + genesis_hash + fields).signature
    entry = bytes(key.verify_key) + fields + signature
    return encode_frame(FrameType.HEARTBEATS, struct.pack("<I", 1) + entry)


def encode_statements(keys: Sequence[SigningKey], chain: Chain, is_synced: bool = True) -> bytes:
    """Return what signers with `keys` send at the tip of `chain`."""
    blocks = (get_block_id(chain, CONFIRMATION_DEPTH), get_block_id(chain))
    heartbeats = (encode_any_heartbeat(key, chain[0].hash, blocks, is_synced) for key in keys)
    return encode_signatures(keys, chain, blocks[0][0]) + b"".join(heartbeats)


def add_relay(
    harness: LiveHarness, chain: Chain, create_frames: Callable[[], bytes], **fields: object
) -> LivePeer:
    return harness.add_peer(chain, is_native=True, create_frames=create_frames, **fields)


def add_honest_relay(harness: LiveHarness, **fields: object) -> LivePeer:
    """Return a peer that relays two mock signers on the honest chain."""
    chain = harness.honest_chain
    return add_relay(harness, chain, lambda: encode_statements(KEYS[:2], chain), **fields)


def add_follower(harness: LiveHarness, *peers: LivePeer, **settings: object) -> LiveNode:
    return harness.add_node(*peers, **({"anchor.signers": PUBLIC_KEYS} | settings))


def start_follower(harness: LiveHarness, *peers: LivePeer, **settings: object) -> LiveNode:
    node = add_follower(harness, *peers, **settings)
    node.start_process()
    return node


def write_key_file(node: LiveNode, key: SigningKey) -> None:
    path = node.directory / "signer.key"
    path.touch(0o600)
    path.write_text(bytes(key).hex() + "\n")
    node.write_config(signing_key_file=path.name)


def iter_signed_blocks(peer: LivePeer) -> Iterator[tuple[str, BlockId]]:
    """Iterate over the public key and the block of each commit signature that `peer` received."""
    for _, frames in list(peer.statements):
        frame = frames[CHECKSUM_FRAME_LENGTH:]
        if frame[0] == FrameType.SIGNATURES:
            for key, height, block_hash, _ in SIGNATURE_LAYOUT.iter_unpack(frame[9:]):
                yield key.hex(), (height, block_hash)


class Fleet:
    """Three signers with one honest source each, and followers. All are members."""

    def __init__(self, harness: LiveHarness, follower_count: int, **settings: object) -> None:
        self.harness = harness
        chain = harness.honest_chain
        # A release without `sources` has no fleet key either.
        if harness.supports_sources:
            generate_fleet_key(harness.node_binary, harness.directory / "fleet.key")
            settings["fleet_key_file"] = str(harness.directory / "fleet.key")
        self.sources = [harness.add_peer(chain) for _ in KEYS]
        self.nodes = [add_follower(harness, **settings) for _ in range(len(KEYS) + follower_count)]
        self.signers, self.followers = self.nodes[: len(KEYS)], self.nodes[len(KEYS) :]
        self.addresses = [harness.get_member_address(node) for node in self.nodes]
        # Records what the signers send, and supplies nothing.
        self.listener = harness.add_peer(chain[:1], is_native=True)
        for node in self.nodes:
            node.write_config(peers=self.addresses)
        for signer, key, source in zip(self.signers, KEYS, self.sources, strict=True):
            write_key_file(signer, key)
            signer.write_config(sources=[source.address])
            harness.dial_node(self.listener, signer)

    def start_nodes(self) -> None:
        for node in self.nodes:
            node.start_process()

    def check_signatures(self, stolen_keys: Sequence[str] = ()) -> None:
        chain, signed = self.harness.honest_chain, list(iter_signed_blocks(self.listener))
        for key, (height, block_hash) in signed:
            if key not in stolen_keys and (
                height >= len(chain) or chain[height].hash != block_hash
            ):
                raise ViolationError(f"key {key[:8]} signed a forged block at height {height}")
        if not signed:
            raise ViolationError("the listener received no signature")

"""A wallet that sends payments to a sidecar's endpoint, and the mempool of the network's miner."""

import base64
import hashlib
import http.client
import json
import random
import struct
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path

from bitcoin import hash_twice
from fault_clients import NETWORK_ERRORS
from live_chain import Chain, RegtestHeader
from record import Event, Recorder
from transport import Address

# Each output is P2SH of OP_TRUE, which is standard and needs no signature.
REDEEM_SCRIPT = b"\x51"
SCRIPT_HASH = hashlib.new("ripemd160", hashlib.sha256(REDEEM_SCRIPT).digest()).digest()
COIN_AMOUNT = 200_000
COIN_COUNT = 10_000
FEE = 2_000
REPLACEABLE_SEQUENCE = 0xFFFFFFFD
MAX_ANCESTOR_COUNT = 10
OUTPOINT = slice(5, 41)


def encode_output(amount: int) -> bytes:
    return struct.pack("<Q", amount) + b"\x17\xa9\x14" + SCRIPT_HASH + b"\x87"


def call_rpc(address: Address, cookie_path: Path, method: str, *parameters: object) -> Event:
    """Return the JSON-RPC reply. Any other HTTP reply becomes its `error`."""
    headers = {"Authorization": "Basic " + base64.b64encode(cookie_path.read_bytes()).decode()}
    request = json.dumps({"id": 1, "method": method, "params": parameters})
    with closing(http.client.HTTPConnection(*address, timeout=10)) as connection:
        connection.request("POST", "/", request, headers)
        response = connection.getresponse()
        content = response.read().decode()
    with suppress(ValueError):
        if "result" in (reply := json.loads(content)):
            return dict(reply)
    return {"result": None, "error": {"code": response.status, "message": content}}


@dataclass(frozen=True)
class Payment:
    outpoint: bytes
    amount: int
    lock_height: int = 0
    ancestor_count: int = 0
    # The miner ignores the others, so only the payment log can keep them.
    is_minable: bool = False

    @property
    def encoded(self) -> bytes:
        inputs = self.outpoint + b"\2\1" + REDEEM_SCRIPT + struct.pack("<I", REPLACEABLE_SEQUENCE)
        outputs = b"\1" + encode_output(self.amount)
        return struct.pack("<IB", 2, 1) + inputs + outputs + struct.pack("<I", self.lock_height)

    @property
    def txid(self) -> str:
        return hash_twice(self.encoded)[::-1].hex()


class Mempool:
    """Mines only the payments that a source has received from the fleet."""

    def __init__(self, recorder: Recorder) -> None:
        self.recorder = recorder
        self.payments: dict[bytes, Payment] = {}
        self.received: dict[bytes, Payment] = {}

    def add_transaction(self, transaction: bytes) -> None:
        payment = self.payments[transaction]
        self.recorder.write_event("payment_received", txid=payment.txid)
        if payment.is_minable:
            self.received[transaction] = payment

    def select_transactions(self, chain: Chain) -> tuple[bytes, ...]:
        mined = [it for h in chain if isinstance(h, RegtestHeader) for it in h.transactions]
        txids = {hash_twice(it) for it in (chain[1].extra_data, *mined)}
        spent_outpoints, selected = {it[OUTPOINT] for it in mined}, []
        for transaction, payment in self.received.copy().items():
            is_spendable = (
                payment.outpoint not in spent_outpoints and payment.outpoint[:32] in txids
            )
            if is_spendable and payment.lock_height < len(chain):
                txids.add(hash_twice(transaction))
                spent_outpoints.add(payment.outpoint)
                selected.append(transaction)
        return tuple(selected)


@dataclass
class Wallet:
    endpoint_address: Address
    cookie_path: Path
    outpoints: list[bytes]
    mempool: Mempool
    recorder: Recorder
    rng: random.Random

    def __post_init__(self) -> None:
        # Acknowledged payments that have neither a child nor a replacement.
        self.leaves: list[Payment] = []

    def send_payment(self) -> None:
        """Send a new payment, a child or a replacement. Half are locked to the full node's tip."""
        tip_height = call_rpc(self.endpoint_address, self.cookie_path, "getblockcount")["result"]
        if tip_height is None or not self.outpoints:
            return
        lock_height, is_minable = self.rng.choice((0, tip_height)), self.rng.random() < 0.6
        leaf = None
        if self.leaves and self.rng.random() < 0.5:
            leaf = self.leaves.pop(-self.rng.randint(1, min(len(self.leaves), 100)))
        replaced_txid = None
        if leaf is None or leaf.ancestor_count >= MAX_ANCESTOR_COUNT:
            payment = Payment(self.outpoints.pop(), COIN_AMOUNT - FEE, lock_height, 0, is_minable)
        elif not leaf.is_minable and leaf.amount > 10 * FEE and self.rng.random() < 0.5:
            amount, replaced_txid = leaf.amount - FEE, leaf.txid
            payment = Payment(leaf.outpoint, amount, lock_height, leaf.ancestor_count, is_minable)
        else:
            outpoint, amount = hash_twice(leaf.encoded) + bytes(4), leaf.amount - FEE
            payment = Payment(outpoint, amount, lock_height, leaf.ancestor_count + 1, is_minable)
        self.mempool.payments[payment.encoded] = payment
        start_time, parameter = time.time(), payment.encoded.hex()
        try:
            reply = call_rpc(
                self.endpoint_address, self.cookie_path, "sendrawtransaction", parameter
            )
        except NETWORK_ERRORS as error:
            reply = {"result": None, "error": {"code": None, "message": repr(error)}}
        self.recorder.write_event(
            "payment",
            start_time=start_time,
            txid=payment.txid,
            outpoint=f"{payment.outpoint[31::-1].hex()}:{payment.outpoint[32:].hex()}",
            replaced_txid=replaced_txid,
            lock_height=lock_height,
            result=reply["result"],
            error=reply["error"],
        )
        if reply["result"]:
            self.leaves.append(payment)

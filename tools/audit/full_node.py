"""Runs `litecoind` behind a sidecar, and reads from its log which blocks it connected."""

import re
import subprocess
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path

from record import Recorder
from transport import Address

OPTIONS = (
    "-regtest -dnsseed=0 -dns=0 -listen=0 -listenonion=0 -discover=0 -upnp=0 -vbparams=mweb:-2:0 "
    "-checkblockindex=0 -disablewallet -nodebuglogfile -logtimemicros -rpcallowip=127.0.0.0/8 "
    # It does not sync settings.json, and refuses to start with the empty file of a power cut.
    "-nosettings"
)
TIP_PATTERN = re.compile(r"^(\S+) UpdateTip: new best=(\w+) height=(\d+) ", re.MULTILINE)


def start_full_node(
    directory: Path,
    rpc_address: Address,
    sidecar_address: Address,
    log_path: Path,
    command_prefix: Sequence[str] = (),
    options: Sequence[str] = (),
) -> subprocess.Popen[bytes]:
    directory.mkdir(exist_ok=True)
    command = [*command_prefix, "litecoind", *OPTIONS.split(), *options, f"-datadir={directory}"]
    command += ["-rpcbind={}:{}".format(*rpc_address), "-connect={}:{}".format(*sidecar_address)]
    with log_path.open("ab") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def record_tips(log_path: Path, recorder: Recorder) -> None:
    """Each event has the time of its log line."""
    for timestamp, block_hash, height in TIP_PATTERN.findall(log_path.read_text()):
        time = datetime.fromisoformat(timestamp).timestamp()
        recorder.write_event("full_node_tip", time=time, height=int(height), hash=block_hash)

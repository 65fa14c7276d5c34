# Defaults and views that misled an operator

## The memory budget in a cgroup

16 peers at 10 Gbit/s, a disk throttled to 100 MB/s, a cgroup of 512 MiB and no `memory_budget`, one run each: release 0.2.0
was killed after 1.4 s. With half of the limit as the default, the node reached the tip with a peak charge of 337 MB.

The limit minus 64 MiB was the obvious default. Half was chosen because cgroup v2 also charges socket buffers, which this
machine's v1 could not show. A configured budget is refused only above the limit minus 64 MiB, since that is what the
testbed's cgroup scenario proves to fit. Physical memory lowers the default but refuses nothing: the budget is a ceiling, and
existing configs spell out 2 GB on smaller machines.

## Secrets

One random secret in 16 is a valid public key, so no check of the digits can tell them apart, and new key files have a label.
An unlabeled secret is still caught if its own public key is known. Refusing every key file that others can read would have
stopped signers whose old file had been copied with mode 0644, so only labeled files are refused. Writing every config with
mode 0640 would have broken the documented installation, in which root writes what the service reads, so only a sidecar's is.

## Signers in an exported anchor

Omitting `signers` from the export was the first idea. A node whose only list was in `anchor_file` would then have fallen back to
the work rule at the next refresh, without a word. So the export keeps them, and the config takes precedence.

## Disagreement

Nodes are rarely at one height, so equal heights cannot be waited for. `chainsync status` asks the highest node of each branch
for the other nodes' heights. Prometheus cannot ask, so each node reports a fingerprint at its last multiple of 1, 100 and 10,000.
A label with the height or the hash would start a new series for every block; `count_values` makes that label at query time.
Lag is measured from the highest node and not from the median, which would hide two lagging sites of three.

## The ETA on mainnet

Anchors could carry sizes, but the `bitcoin` preset had none, so the default still counted blocks. No table of exact sizes was
found. The preset's nine figures are model-recalled and rounded. The one check: getumbrel/umbrel-dashboard issue 242 reports
31 GB on a node's disk at half of the height of October 2020, where the table interpolates 30 GB. Replace them with an `anchor export`
from a mainnet archive when there is one.

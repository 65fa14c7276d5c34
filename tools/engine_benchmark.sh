#!/usr/bin/env bash
# Times a sync of 1 MB blocks, from the node's start to its exit, into an example engine behind TLS
# and a link that the kernel shapes. Needs root.
# Usage: engine_benchmark.sh RATE BLOCK_COUNT ENGINE [ARGUMENT...]
# Example: engine_benchmark.sh 1gbit 2000 balances.py --directory balances
set -euo pipefail
[[ -n ${IS_ISOLATED:-} ]] || IS_ISOLATED=1 exec unshare --net --mount "$0" "$@"
repository=$(realpath "$(dirname "$0")/..")
PATH=${BINARY_DIRECTORY:-$repository/target/release}:$PATH
rate=$1 block_count=$2 engine=$3
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -r "$directory"' EXIT
cd "$directory"

mount -t tmpfs tmpfs /run
ip netns add engine
ip link add link0 type veth peer name link1 netns engine
ip address add 10.0.0.1/24 dev link0
ip -n engine address add 10.0.0.2/24 dev link1
ip link set lo up
ip link set link0 up
ip -n engine link set link1 up
tc qdisc add dev link0 root tbf rate "$rate" burst 2mb latency 50ms

for name in node engine; do
  openssl req -x509 -newkey ed25519 -nodes -subj /CN=$name -keyout $name.key -out $name.crt \
    -addext basicConstraints=critical,CA:FALSE -addext subjectAltName=IP:10.0.0.2 2>/dev/null
done
chainsync-testbed generate --blocks "$block_count" --anchor-height "$block_count" --tip-time now &>/dev/null
for port in 9001 9002; do
  chainsync-testbed peer --plan chain/plan.toml --listen 127.0.0.1:$port &>peer-$port.log &
done
ip netns exec engine python3 -B "$repository/examples/$engine" "${@:4}" --socket tls://10.0.0.2:9336 \
  --certificate-file engine.crt --key-file engine.key --ca-file node.crt &
cat >chainsync.toml <<CONFIG
chain = "chain/chain.toml"
data_directory = "data"
peers = ["127.0.0.1:9001", "127.0.0.1:9002"]
anchor_file = "chain/anchor-checkpoint-list.toml"
retain_blocks = 100
staging_quota = "2GB"
executor_socket = "tls://10.0.0.2:9336"
executor_tls = { certificate_file = "node.crt", key_file = "node.key", ca_file = "engine.crt" }
CONFIG
timeout 60 bash -c 'until (($( (ss -Hlt; ss -N engine -Hlt) | wc -l) >= 3)); do sleep 0.1; done'

started_at=$EPOCHREALTIME
chainsync run --exit-at-tip 2>node.log || { cat node.log >&2; exit 1; }
awk "BEGIN { seconds = $EPOCHREALTIME - $started_at
  printf \"%.2f s, %.0f blocks/s, %.3f Gbit/s\n\", seconds, $block_count / seconds, $block_count * 0.008 / seconds }"

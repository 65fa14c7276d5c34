#!/usr/bin/env bash
# Tests this build against an earlier release: direct syncs in both directions, a mixed fleet and
# a rolling upgrade. Usage: tools/test_upgrade.sh OLD_CHAINSYNC [BINARY_DIRECTORY]
set -euo pipefail

old=$(realpath "${1:?pass the chainsync binary of the earlier release}")
root=$(dirname "$0")/..
binary_directory=$(realpath "${2:-$root/target/release}")
new=$binary_directory/chainsync
testbed=$binary_directory/chainsync-testbed
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null; wait; rm -rf "$directory"' EXIT
# Distinct loopback addresses let several copies of this script run at once.
subnet=127.$((RANDOM % 200 + 20)).$((RANDOM % 256))

# Node $1 runs the binary $2 and syncs from host $1 - 1 alone. It then keeps serving.
sync_node() {
  local config=$directory/node-$1.toml
  cat - "$directory/chain/anchor-checkpoint.toml" >"$config" <<CONFIG
chain = "chain/chain.toml"
data_directory = "data-$1"
peers = ["$subnet.$(($1 - 1)):19333"]
listen_address = "$subnet.$1:19333"
api_address = "$subnet.$1:19334"
CONFIG
  "$2" run --config "$config" 2>"$directory/node-$1.log" &
  for _ in {1..240}; do
    if "$2" status --api "$subnet.$1:19334" --json 2>/dev/null | grep "$tip_hash" >/dev/null; then
      echo "node $1 ($2) committed the tip from host $(($1 - 1))"
      return
    fi
    sleep 0.25
  done
  cat "$directory/node-$1.log" >&2
  echo "node $1 ($2) did not commit the tip within 60 s" >&2
  return 1
}

"$testbed" generate --output "$directory/chain" --blocks 3000 --mean 100kB --max 8MB \
  --anchor-height 3000 >/dev/null
tip_hash=$(grep -oE '[0-9a-f]{64}' "$directory/chain/anchor-checkpoint.toml")
"$testbed" peer --plan "$directory/chain/plan.toml" --listen "$subnet.1:19333" >/dev/null &
sync_node 2 "$old"
sync_node 3 "$new"
sync_node 4 "$old"

for scenario in "$root"/scenarios/upgrade/*.toml; do
  "$testbed" run "$scenario" --old-binary "$old"
done

#!/usr/bin/env bash
# Tests this build against an earlier release: direct syncs in both directions, a mixed fleet and
# rolling upgrades. Usage: tools/test_upgrade.sh OLD_CHAINSYNC [BINARY_DIRECTORY]
set -euo pipefail

old=$(realpath "${1:?pass the chainsync binary of the earlier release}")
root=$(realpath "$(dirname "$0")/..")
binary_directory=$(realpath "${2:-$root/target/release}")
new=$binary_directory/chainsync
testbed=$binary_directory/chainsync-testbed
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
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

# Hosts 11 to 13 are signers, 14 is a follower, and 15 is the signers' source, all of the earlier
# release. They are upgraded in that order, as the changelog requires, while the chain grows.
mkdir "$directory/fleet"
cd "$directory/fleet"
fleet_hosts=("$subnet".{11..15})
declare -A pids

start_member() {
  CHAINSYNC_LISTEN_ADDRESS=$1:19333 CHAINSYNC_API_ADDRESS=$1:19334 \
    "$2" run --config "$1.toml" 2>>"$1.log" &
  pids[$1]=$!
}

read_height() {
  curl --silent --fail "$1:19334/status" | grep -oP '"committed_height": ?\K\d+' || echo 0
}

# Waits until every host has committed the height $1.
wait_for_commits() {
  local host start=$SECONDS height=$1
  for host in "${fleet_hosts[@]}"; do
    until (($(read_height "$host") >= height)); do
      ((SECONDS < start + 30)) || { tail "$host.log"; echo "$host did not commit $height"; exit 1; } >&2
      sleep 0.1
    done
  done
  echo "$2: every node committed height $height within $((SECONDS - start + 1)) s"
}

"$testbed" generate --blocks 1100 --mean 200kB --anchor-height 100 --tip-time now \
  --block-interval 200ms --growth-duration 5m >/dev/null
"$testbed" peer --plan chain/plan.toml --listen "$subnet.10:19333" >/dev/null &
"$old" fleet keygen --output fleet.key >/dev/null
chain_options=(--chain chain/chain.toml --anchor-file chain/anchor-checkpoint-list.toml)
member_options=(--fleet-key-file fleet.key)
for host in "${fleet_hosts[@]:0:3}"; do
  member_options+=(--signer "$("$old" anchor keygen --output "$host.key")" --peer "$host:19333")
done
for host in "${fleet_hosts[@]}"; do
  options=("${member_options[@]}")
  [[ ! -f $host.key ]] || options+=(--signing-key-file "$host.key" --source "${fleet_hosts[4]}:19333")
  [[ $host != "${fleet_hosts[4]}" ]] || options=(--peer "$subnet.10:19333")
  "$old" init --config "$host.toml" --data-directory "$host" "${chain_options[@]}" "${options[@]}" >/dev/null
  start_member "$host" "$old"
done
wait_for_commits 1000 "before the upgrade"
for host in "${fleet_hosts[@]}"; do
  previous_height=$(read_height "${fleet_hosts[4]}")
  kill "${pids[$host]}"
  wait "${pids[$host]}"
  start_member "$host" "$new"
  wait_for_commits $((previous_height + 20)) "after the upgrade of $host"
done
jobs -p | xargs -r kill
wait

for scenario in "$root"/scenarios/upgrade/*.toml; do
  "$testbed" run "$scenario" --old-binary "$old"
done
"$testbed" run "$root/scenarios/upgrade/signed_rolling_upgrade.toml" --old-binary "$old" --protocol bitcoin

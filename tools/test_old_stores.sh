#!/usr/bin/env bash
# Lets an earlier release write configs and stores, and kills it during the sync. This build must then
# serve every block that it had committed, without a peer, and finish the sync.
# Usage: tools/test_old_stores.sh OLD_CHAINSYNC [BINARY_DIRECTORY]
set -euo pipefail

old=$(realpath "${1:?pass the chainsync binary of the earlier release}")
binary_directory=$(realpath "${2:-$(dirname "$0")/../target/release}")
new=$binary_directory/chainsync
testbed=$binary_directory/chainsync-testbed
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
cd "$directory"
subnet=127.$((RANDOM % 200 + 20)).$((RANDOM % 256))
block_count=2000
tip_height=$((block_count - 100))
declare -A hosts=([reference]=2 [archive]=3 [pruned]=4 [signer]=5 [follower]=6) pids heights
init_help=$("$old" init --help)
nodes=(archive pruned)
[[ $init_help != *--signer* ]] || nodes+=(signer follower)

get_address() {
  echo "$subnet.${hosts[$1]}:${2:-19334}"
}

# Arguments: the node, and a numeric field of its status.
read_status() {
  curl --silent --fail "$(get_address "$1")/status" | grep -oP "\"$2\": ?\K\d+" | head -n 1
}

# Arguments: the node, and the least committed height.
wait_for_height() {
  local deadline=$((SECONDS + 120))
  until (($(read_status "$1" committed_height || echo -1) >= $2)); do
    ((SECONDS < deadline)) || { tail -n 20 "$1.log"; echo "$1 did not commit height $2"; exit 1; } >&2
    sleep 0.1
  done
}

# Arguments: the binary, and the node.
start_node() {
  CHAINSYNC_API_ADDRESS=$(get_address "$2") CHAINSYNC_LISTEN_ADDRESS=$(get_address "$2" 19333) \
    "$1" run --config "$2.toml" 2>>"$2.log" &
  pids[$2]=$!
}

# Arguments: the signal, and the name of the process.
stop_process() {
  kill "-$1" "${pids[$2]}"
  wait "${pids[$2]}" 2>/dev/null || true
}

start_peer() {
  "$testbed" peer --plan chain/plan.toml --listen "$subnet.1:19333" "$@" >/dev/null &
  pids[peer]=$!
}

# Compares the node's blocks up to height $2 with those of the reference, and prints their range.
compare_blocks() {
  local first_height=1 node
  [[ $1 != pruned && $1 != follower ]] || first_height=$(($(read_status "$1" committed_height) - 199))
  for node in "$1" reference; do
    curl --silent --show-error --fail --output "$node.blocks" \
      "$(get_address "$node")/blocks?from=$first_height&to=$2"
  done
  cmp "$1.blocks" reference.blocks
  rm "$1.blocks"
  echo "$protocol $1: blocks $first_height to $2 are equal"
}

# Arguments: the binary, the node, and further options of `init`.
write_config() {
  "$1" init --config "$2.toml" --chain "$chain" --data-directory "$2" \
    --anchor-file chain/anchor-checkpoint-list.toml "${@:3}" >/dev/null
  if [[ $2 == pruned || $2 == follower ]]; then
    sed -i -E 's/^retain_blocks = .*/retain_blocks = 200/' "$2.toml"
  fi
}

for protocol in native bitcoin; do
  mkdir "$directory/$protocol"
  cd "$directory/$protocol"
  "$testbed" generate --protocol "$protocol" --blocks "$block_count" --mean 100kB --tip-time now \
    --anchor-height 100 >/dev/null
  chain=bitcoin-regtest
  [[ $protocol == bitcoin ]] || chain=chain/chain.toml
  write_config "$new" reference --peer "$subnet.1:19333"
  write_config "$old" archive --peer "$subnet.1:19333"
  write_config "$old" pruned --peer "$subnet.1:19333" --role validator
  if [[ ${nodes[*]} == *signer* ]]; then
    key=$("$old" anchor keygen --output signer.key | grep -oE '[0-9a-f]{64}')
    source_option=--peer
    [[ $init_help != *--source* ]] || source_option=--source
    write_config "$old" signer --signer "$key" --signing-key-file signer.key \
      "$source_option" "$subnet.1:19333" --peer "native://$(get_address follower 19335)"
    write_config "$old" follower --signer "$key" --role validator \
      --peer "native://$(get_address signer 19335)"
    for node in signer follower; do
      sed -i -E "s/^(native_listen_address = ).*/\1\"$(get_address $node 19335)\"/" "$node.toml"
      [[ $protocol == bitcoin ]] || sed -i '/^peers/s/:19335/:19333/' "$node.toml"
    done
  fi

  start_peer
  start_node "$new" reference
  wait_for_height reference "$tip_height"
  stop_process TERM peer
  start_peer --bandwidth 30MB/s
  for node in "${nodes[@]}"; do
    start_node "$old" "$node"
  done
  for node in "${nodes[@]}"; do
    wait_for_height "$node" 900
  done
  for node in "${nodes[@]}"; do
    heights[$node]=$(read_status "$node" committed_height)
    stop_process KILL "$node"
  done
  stop_process TERM peer

  # The upgrade steps of release 0.3.0 require this.
  if [[ -f signer.toml && $source_option == --peer ]]; then
    sed -i "1i sources = [\"$subnet.1:19333\"]" signer.toml
  fi
  for node in "${nodes[@]}"; do
    "$new" config check --config "$node.toml" >/dev/null
    start_node "$new" "$node"
    wait_for_height "$node" 0
    height=$(read_status "$node" committed_height)
    ((height >= heights[$node])) || { echo "$node fell from ${heights[$node]} to $height" >&2; exit 1; }
    compare_blocks "$node" "$height"
    stop_process TERM "$node"
  done

  start_peer
  for node in "${nodes[@]}"; do
    start_node "$new" "$node"
  done
  for node in "${nodes[@]}"; do
    wait_for_height "$node" "$tip_height"
    compare_blocks "$node" "$tip_height"
  done
  for node in "${nodes[@]}" reference peer; do
    stop_process TERM "$node"
  done
  for node in "${nodes[@]}"; do
    "$new" verify --config "$node.toml" >"$node.log" 2>&1 || { cat "$node.log" >&2; exit 1; }
  done
  rm -rf "${directory:?}/$protocol"
done

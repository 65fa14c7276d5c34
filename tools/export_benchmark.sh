#!/usr/bin/env bash
# Times `chainsync export` beside `cp` and `rclone`, and `chainsync import` beside the disk's rate.
# Usage: export_benchmark.sh prepare|export|import BINARY_DIRECTORY WORK_DIRECTORY
# `prepare` needs chainsync-testbed, and `export` needs weed and rclone. They take up to 40 GB.
# It uses the loopback ports from 22001 to 22010.
set -euo pipefail
PATH=$(realpath "$2"):$PATH
mkdir -p "$3" && cd "$3"
trap 'kill -9 $(jobs -p) 2>/dev/null || true' EXIT

# Arguments: directory, protocol, the config's chain, block count, body length.
sync_chain() {
  chainsync-testbed generate --output "$1" --protocol "$2" --blocks "$4" --distribution fixed --mean "$5"
  printf '%s\n' "chain = '$3'" "data_directory = 'data'" "peers = ['127.0.0.1:22009']" \
    "api_address = '127.0.0.1:22010'" "anchor_file = 'anchor-checkpoint-list.toml'" >"$1/chainsync.toml"
  chainsync-testbed peer --plan "$1/plan.toml" --listen 127.0.0.1:22009 &
  chainsync run --config "$1/chainsync.toml" --exit-at-tip
  kill $! && wait $! || true
}

write_block_files() {
  python3 - <<'PYTHON'
import pathlib, struct
for index, path in enumerate(sorted(pathlib.Path("output/packs").iterdir())):
    first_height, last_height = map(int, path.name.split("-")[:2])
    pack, start = path.read_bytes(), 0
    with open(f"blocks/blk{index:05}.dat", "wb") as file:
        for (end,) in struct.iter_unpack("<I", pack[-4 * (last_height + 1 - first_height):]):
            file.write(bytes.fromhex("fabfb5da") + struct.pack("<I", end - start) + pack[start:end])
            start = end
PYTHON
}

# Prints the seconds of a command whose input is not in the page cache.
time_command() {
  rm -rf output bitcoin/data && sync -f .
  find ./*/data blocks mirror -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true
  TIMEFORMAT="$1: %R s, CPU %U + %S s"
  time "${@:2}" >/dev/null 2>errors.log
}

copy_store() {
  mkdir output && cp -r --reflink=never "$1"/data/{segments,headers} output && sync -f output
}

case $1 in
prepare)
  sync_chain 1MB native chain.toml 4100 1MB
  sync_chain 1kB native chain.toml 2000100 1kB
  sync_chain bitcoin bitcoin bitcoin-regtest 4100 990kB
  chainsync export --config bitcoin/chainsync.toml --output output
  mkdir blocks && write_block_files
  ;;
import)
  time_command "dd of 4 GB" dd if=/dev/zero of=output bs=16000k count=244 oflag=direct conv=fsync
  time_command "import" chainsync import --config bitcoin/chainsync.toml --block-files blocks
  ;;
export)
  export AWS_ACCESS_KEY_ID=key AWS_SECRET_ACCESS_KEY=secret
  rm -rf server && mkdir server
  weed server -dir=server -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none \
    -s3 -s3.port.iceberg=0 -volume.max=64 -master.port=22001 -master.port.grpc=22002 -volume.port=22003 \
    -volume.port.grpc=22004 -filer.port=22005 -filer.port.grpc=22006 -s3.port=22007 \
    -s3.port.grpc=22008 2>server.log &
  options=(--config= --s3-provider=SeaweedFS --s3-env-auth --s3-disable-checksum --s3-endpoint=http://127.0.0.1:22007)
  until rclone copy "${options[@]}" "$(command -v chainsync)" :s3:mirror 2>/dev/null; do sleep 1; done
  for size in 1MB 1kB; do
    command=(chainsync export --config $size/chainsync.toml --output)
    time_command "$size cp" copy_store $size
    time_command "$size stopped" "${command[@]}" output
    chainsync run --config $size/chainsync.toml 2>node.log &
    time_command "$size running" "${command[@]}" output
    kill $! && wait $!
    rm -rf mirror && mv output mirror
    time_command "$size S3" "${command[@]}" "s3://mirror/$size?endpoint=http://127.0.0.1:22007"
    time_command "$size rclone" rclone copy "${options[@]}" mirror ":s3:mirror/rclone-$size"
  done
  ;;
esac

#!/usr/bin/env bash
# Usage: tools/payment_trial.sh [PAYMENT_COUNT] [rollbacks|failed_reorgs|timed]
#
# Sends payments through a sidecar's endpoint to litecoind during rollbacks, failed reorgs, kills and
# power cuts, with restarts from an old mempool.dat. Fails if one is lost or a replaced one returns.
# Then times the endpoint beside litecoind's own RPC, on the disk of TMPDIR.
# Needs litecoind, and root for a loop device.
set -euo pipefail
cd "$(dirname "$0")/.."

case ${2:-} in
  "" | timed) filter=${2:-} ;;
  rollbacks | failed_reorgs) filter=acknowledged_payments_outlive_$2 ;;
  *) echo "unknown trial $2: expected rollbacks, failed_reorgs or timed" >&2 && exit 2 ;;
esac
packages=(--locked --profile "${PROFILE:-release}" -p chainsync -p chainsync-testbed)
cargo build "${packages[@]}"
CHAINSYNC_PAYMENT_COUNT=${1:-100000} cargo test "${packages[@]}" --test real_chains -- \
  --include-ignored --nocapture --test-threads 1 "payment_trial::$filter"

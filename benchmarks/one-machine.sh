#!/usr/bin/env bash
# Starts a cluster on this machine, loads it, runs the workload against it and prints the figures.
#
#   benchmarks/one-machine.sh [DOCUMENTS [WRITES [SEARCHES [SECONDS [more options of `tidemark bench run`]]]]]
#
# TIDEMARK    the binary; built from this checkout by default
# PARTITIONS  2 by default
# REPLICAS    1 by default
# TMPDIR      where the data goes: about 3 kB a document a replica, removed at the end
# PORT        the gateway's; 7480 by default
set -euo pipefail

documents=${1:-2500000} writes=${2:-3750} searches=${3:-1000} seconds=${4:-300}
shift $(($# < 4 ? $# : 4))

if [[ -z ${TIDEMARK:-} ]]; then
    root=$(cd "$(dirname "$0")/.." && pwd)
    cargo build --release --quiet --manifest-path "$root/Cargo.toml" --package tidemark
    TIDEMARK=${CARGO_TARGET_DIR:-$root/target}/release/tidemark
fi

address=127.0.0.1:${PORT:-7480}
folder=$(mktemp -d -t tidemark-bench.XXXXXX)
"$TIDEMARK" up --dir "$folder/cluster" --http "$address" \
    --partitions "${PARTITIONS:-2}" --replicas "${REPLICAS:-1}" >"$folder/up.log" &
cluster=$!
trap 'kill $cluster 2>/dev/null && wait $cluster; rm -rf "$folder"' EXIT

# Only this cluster's own word will do: something else may be listening on the port.
until grep -qs "is ready" "$folder/up.log"; do
    kill -0 $cluster 2>/dev/null || exit 1
    sleep 0.2
done

"$TIDEMARK" bench run --url "http://$address" \
    --documents "$documents" --writes "$writes" --searches "$searches" --seconds "$seconds" "$@"

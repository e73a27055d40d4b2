#!/usr/bin/env bash
# Installs the peers, times them beside Tidemark and prints a table. Needs Linux, Python 3.11 and micromamba.
#
#   benchmarks/peers/run.sh [DOCUMENTS [more options of compare.py]]
#
# TIDEMARK  the binary; built from this checkout by default
# TMPDIR    where the peers and all data go: about 30 kB a document, removed at the end
# RESULTS   where every trial's figures are kept; target/peers by default
set -euo pipefail

documents=${1:-1000000}
shift $(($# < 1 ? $# : 1))
here=$(cd "$(dirname "$0")" && pwd)
root=$here/../..
cargo=(--release --quiet --manifest-path "$root/Cargo.toml")
# Enough for every trial at up to 4,000 writes a second.
changes=400000
searches=100000

if [[ -z ${TIDEMARK:-} ]]; then
    cargo build "${cargo[@]}" --package tidemark
    TIDEMARK=${CARGO_TARGET_DIR:-$root/target}/release/tidemark
fi

folder=$(mktemp -d -t tidemark-peers.XXXXXX)
trap 'rm -rf "$folder"' EXIT
# Under root, OpenSearch runs as another user.
chmod a+rx "$folder"

cargo run "${cargo[@]}" --package tidemark-workload --example dump -- \
    "$folder/dump" "$documents" $changes $searches &
dump=$!
micromamba create --yes --quiet --prefix "$folder/conda" --override-channels --channel conda-forge opensearch=3.5.0
python3 -m venv "$folder/venv"
"$folder/venv/bin/pip" install --quiet --disable-pip-version-check --requirement "$here/requirements.txt"
wait $dump

# NumPy's idle threads spin, which would be charged to the embedded peers.
OPENBLAS_NUM_THREADS=1 OPENSEARCH_PREFIX=$folder/conda TIDEMARK=$TIDEMARK \
    "$folder/venv/bin/python" "$here/compare.py" "$folder" "${RESULTS:-$root/target/peers}" "$@"

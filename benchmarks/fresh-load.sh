#!/usr/bin/env bash
# Loads one shard at full speed, and starts the searches and writes the moment that the load ends. It prints what the
# trainer did and when, and then the figures of every 10 s.
#
#   benchmarks/fresh-load.sh [DOCUMENTS [WRITES [SEARCHES [SECONDS [more options of `tidemark bench run`]]]]]
#
# TIDEMARK     the program; target/release/tidemark by default
# LOAD         more options of `tidemark bench load`. By default the texts are short, so that the load is fast
# SHARD_CORES  24-31 by default
# OTHER_CORES  those of the log, the gateway and the load; 0-23 by default
# TMPDIR       where the data goes, which is removed at the end
# PORT         the first of four; 7480 by default
set -euo pipefail

documents=${1:-6000000} writes=${2:-15000} searches=${3:-1500} seconds=${4:-90}
shift $(($# < 4 ? $# : 4))
tidemark=${TIDEMARK:-target/release/tidemark} port=${PORT:-7480} other_cores=${OTHER_CORES:-0-23}
read -ra load_options <<<"${LOAD---median-words 16 --max-tokens 4}"
folder=$(mktemp -d -t tidemark-bench.XXXXXX) nodes=() join=127.0.0.1:$((port + 1))
trap 'kill -9 "${nodes[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$folder"' EXIT
export TIDEMARK_URL=http://127.0.0.1:$port

node() {
    local cores=$1 role=$2
    taskset -c "$cores" "$tidemark" node --role "$role" --data "$folder/$role" --join "$join" \
        --listen "127.0.0.1:$((port + 1 + ${#nodes[@]}))" "${@:3}" >"$folder/$role.log" 2>&1 &
    nodes+=($!)
}
note() { echo "$(date -u +%FT%T) $*" >>"$folder/events"; }

node "$other_cores" log
node "$other_cores" gateway --http "127.0.0.1:$port"
node "${SHARD_CORES:-24-31}" shard
"$tidemark" init --join "$join" --partitions 1 --replicas 1
note "the load begins"
taskset -c "$other_cores" "$tidemark" bench load --documents "$documents" "${load_options[@]}"
note "the load has ended"
# A run that misses its goals exits with an error, and its figures are still wanted.
taskset -c "$other_cores" "$tidemark" bench run --writes "$writes" --searches "$searches" --seconds "$seconds" \
    --warm-up 2 --checks 6 "$@" >"$folder/report" || true
cat "$folder/report"
sed -n 's/\.[0-9]*Z .*\(codebook directive directive=\|waiting for cells \)/ /p' "$folder/shard.log" |
    sort -s -k1,1 - "$folder/events"
sed -n '/^Windows/,/^$/p' "$folder/report" | tail -n +2 | cut -c1-51
grep -E 'recall@100,|CPU per search| missed, .* refused' "$folder/report"

#!/usr/bin/env bash
# Searches whole opinions in one shard: first in memory, and then with less memory than its files take.
#
#   benchmarks/little-memory.sh [DOCUMENTS [WRITES [RATES [TIMES]]]]
#
# RATES are searches a second, joined by commas. The files are TIMES the shard's memory in the second run.
# It needs root and the second version of control groups. With a TIMES of 0 it makes no group, and only the first run.
#
# TIDEMARK           the binary
# TIDEMARK_OPINIONS  the real-text workload's folder
# TMPDIR             where the data goes, which must be a real disk: about 60 kB a document, removed at the end
# SECONDS_A_RATE     20 by default
set -euo pipefail

documents=${1:-250000} writes=${2:-200} rates=${3:-100,200,300,400,600,800} times=${4:-2.5}
folder=$(mktemp -d -t tidemark-bench.XXXXXX)
group=/sys/fs/cgroup/$(basename "$folder")
log=127.0.0.1:7490 url=http://127.0.0.1:7480
nodes=()

clean_up() {
    kill "${nodes[@]}" 2>/dev/null || true
    wait
    [[ ! -d $group ]] || rmdir "$group"
    rm -rf "$folder"
}
trap clean_up EXIT

start() {
    local role=$1
    shift
    "$TIDEMARK" node --role "$role" --data "$folder/$role" --join "$log" "$@" >"$folder/$role.log" 2>&1 &
    nodes+=($!)
}

run() {
    "$TIDEMARK" bench run --url "$url" --searches "$rates" --writes "$writes" --query-tokens 32 --pagers 0 --checks 0 \
        --warm-up 30 --seconds "${SECONDS_A_RATE:-20}" || true
    grep -E '^(VmLck|RssAnon|RssFile)' "/proc/$shard/status"
    grep '^read_bytes' "/proc/$shard/io"
    echo "major faults: $(cut -d' ' -f12 "/proc/$shard/stat")"
}

start log --listen "$log"
start gateway --listen 127.0.0.1:7491 --http "${url#http://}"
start shard --listen 127.0.0.1:7492
shard=$!
if [[ $times != 0 ]]; then
    # A page counts against the group that first touched it, so the shard joins before it has any files.
    mkdir "$group"
    [[ -f $group/memory.max ]] || { echo "the root group does not hand on its memory controller" >&2 && exit 1; }
    echo "$shard" >"$group/cgroup.procs"
fi
"$TIDEMARK" init --join "$log" --partitions 1 --replicas 1 --token-dims 128 --token-bits 2
until curl -fso /dev/null "$url/readyz"; do sleep 0.5; done
"$TIDEMARK" bench load --url "$url" --documents "$documents" --median-words 3300 --max-tokens 4096

echo "== In memory"
run
[[ $times != 0 ]] || exit 0

bytes=$(du -sb "$folder/shard" | cut -f1)
limit=$(awk "BEGIN { printf \"%.0f\", $bytes / $times }")
echo "== With $((limit >> 20)) MiB for $((bytes >> 20)) MiB of files"
echo "$limit" >"$group/memory.max"
run
grep -E 'WARN|ERROR' "$folder/shard.log" | tail -5 || true

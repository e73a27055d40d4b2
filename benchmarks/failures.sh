#!/usr/bin/env bash
# Runs the hard cases on this machine: three zones, each with a voter, a gateway and one copy of one partition.
#
#   benchmarks/failures.sh [DOCUMENTS [CASE…]]
#
# The cases are calm, loss (of a shard), loss-70, gateway, leader, slow, empty, flood, zone, burst, skew, doomed, dump,
# mass-seal, drift and overload. They run at 60% of the highest rate, but loss-70 at 70% of the capacity. Fresh loads have
# fresh-load.sh. Each shard has cores of its own, so the machine must be otherwise idle.
#
# TIDEMARK     the binary; built from this checkout by default
# SHARD_CORES  for each shard; 2 by default
# OTHER_CORES  for the voters, the gateways and the load; 8 by default
# FIRST_CORE   0 by default
# CAPACITY     the most searches a second that the cluster answers; measured by default
# HIGHEST      the highest rate with p99 under 200 ms; measured by default
# WRITES       a second into each index; in proportion to the full workload's by default
# REPORTS      a folder for the full reports and the nodes' logs; none are kept by default
# TMPDIR       where the data goes, which is removed at the end
# PORT         the first of 30; 7480 by default
set -euo pipefail

documents=${1:-2000000}
cases=("${@:2}")
((${#cases[@]})) || cases=(calm loss loss-70 gateway leader slow empty flood zone burst skew doomed dump mass-seal drift)
shard_cores=${SHARD_CORES:-2} first=${FIRST_CORE:-0} port=${PORT:-7480}
others=$((first + 3 * shard_cores))-$((first + 3 * shard_cores + ${OTHER_CORES:-8} - 1))
writes=${WRITES:-$((documents * 30000 / 20000000))}

if [[ -z ${TIDEMARK:-} ]]; then
    root=$(cd "$(dirname "$0")/.." && pwd)
    cargo build --release --quiet --manifest-path "$root/Cargo.toml" --package tidemark
    TIDEMARK=${CARGO_TARGET_DIR:-$root/target}/release/tidemark
fi

folder=$(mktemp -d -t tidemark-failures.XXXXXX)
reports=${REPORTS:-$folder}
mkdir -p "$reports"

# The benchmark runs these two as shell commands. Each takes names of programs that `define` has been given.
cat >"$folder/start" <<END
#!/bin/sh
for name; do
    bash "$folder/\$name.sh" >>"$reports/\$name.log" 2>&1 &
    echo \$! >"$folder/\$name.pid"
done
END
cat >"$folder/kill" <<END
#!/bin/sh
for name; do
    kill -KILL "\$(cat "$folder/\$name.pid")" && rm "$folder/\$name.pid"
done
END
chmod +x "$folder/start" "$folder/kill"
trap 'for pid in "$folder"/*.pid; do "$folder/kill" "$(basename "$pid" .pid)" || true; done; sleep 1; rm -rf "$folder"' EXIT

# NAME CORES COMMAND…
define() { printf '%q ' exec taskset -c "${@:2}" >"$folder/$1.sh"; }

# The usual key has the larger share, since 60% of the highest rate can be over half of the capacity.
TIDEMARK_KEY=$("$TIDEMARK" key api "$folder/keys.json" --name usual --role admin --share 2)
TIDEMARK_FLOOD_KEY=$("$TIDEMARK" key api "$folder/keys.json" --name flood --role search)
TIDEMARK_URL=http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2)),http://127.0.0.1:$((port + 3))
export TIDEMARK_KEY TIDEMARK_FLOOD_KEY TIDEMARK_URL
join=127.0.0.1:$((port + 11)),127.0.0.1:$((port + 12)),127.0.0.1:$((port + 13))
for zone in 1 2 3; do
    node=("$TIDEMARK" node --join "$join" --zone "zone-$zone")
    cores=$((first + (zone - 1) * shard_cores))-$((first + zone * shard_cores - 1))
    define "log-$zone" "$others" "${node[@]}" --role log --data "$folder/log-$zone" --listen "127.0.0.1:$((port + 10 + zone))"
    define "shard-$zone" "$cores" "${node[@]}" --role shard --data "$folder/shard-$zone" --listen "127.0.0.1:$((port + 20 + zone))"
    define "gateway-$zone" "$others" "${node[@]}" --role gateway --data "$folder/gateway-$zone" \
        --listen "127.0.0.1:$((port + 25 + zone))" --http "127.0.0.1:$((port + zone))" --api-keys "$folder/keys.json"
    "$folder/start" {log,shard,gateway}-$zone
done
# On a shard with one core, one hog takes half of it or more.
hogs=()
for ((number = 0; 2 * number < shard_cores; number++)); do
    define "hog-$number" $((first + number)) sh -c 'while :; do :; done'
    hogs+=("hog-$number")
done

until_ready() {
    for _ in {1..600}; do
        (($("$TIDEMARK" status --json 2>/dev/null | grep -o '"state": *"ready"' | wc -l) == 9)) && return
        sleep 1
    done
    echo "the nodes did not all become ready" >&2
    return 1
}

bench() { taskset -c "$others" "$TIDEMARK" bench "$@"; }

# NAME RATE SECONDS OPTION…
run() {
    until_ready
    bench run --searches "$2" --seconds "$3" --writes "$writes" --calm 10 --warm-up 10 --checks 20 \
        --json "$reports/$1.json" "${@:4}" >"$reports/$1.txt" 2>&1 || { cat "$reports/$1.txt" && return 1; }
}

# NAME: the searches a second that its run answered.
answered() { grep -o '"overall":{[^}]*"answered_rate":[0-9]*' "$reports/$1.json" | grep -o '[0-9]*$'; }

# The name of the log node that leads the keyword index, which the status lists first.
keyword_leader() {
    local leader_port
    leader_port=$("$TIDEMARK" status --json | grep -o '"leader": *"[^"]*"' | sed -n '1s/.*:\([0-9]*\)"/\1/p')
    echo "log-$((leader_port - port - 10))"
}

"$TIDEMARK" init --join "$join" --partitions 1 --replicas 3 --token-bits 2 >/dev/null
until_ready
bench load --documents "$documents" --max-tokens 8 --near-duplicates $((documents / 400))
run settle 100 "${SETTLE_SECONDS:-60}"

capacity=${CAPACITY:-}
if [[ -z $capacity ]]; then
    for ((rate = 500 * shard_cores; ; rate = rate * 3 / 2)); do
        run capacity $rate 10
        (($(answered capacity) * 10 > rate * 8)) || break
    done
    capacity=$(answered capacity)
fi
highest=${HIGHEST:-}
if [[ -z $highest ]]; then
    for ((highest = capacity * 95 / 100; highest > capacity / 2; highest -= capacity / 20)); do
        run highest $highest 20
        grep -q '"name":"search p99 is under 200 ms","met":true' "$reports/highest.json" && break
    done
fi
echo "The capacity is $capacity searches a second, and the highest rate $highest."

rate=$((highest * 6 / 10)) kill=$folder/kill start=$folder/start
for case in "${cases[@]}"; do
    case $case in
    calm) run calm $rate 70 ;;
    loss) run loss $rate 70 --loss "$kill shard-1" "$start shard-1" ;;
    loss-70) run loss-70 $((capacity * 7 / 10)) 70 --loss "$kill shard-1" "$start shard-1" ;;
    gateway) run gateway $rate 70 --loss "$kill gateway-2" "$start gateway-2" ;;
    leader) leader=$(keyword_leader) && run leader $rate 70 --loss "$kill $leader" "$start $leader" ;;
    slow) run slow $rate 80 --slow-machine "$start ${hogs[*]}" "$kill ${hogs[*]}" ;;
    empty) run empty $rate 90 --loss "$kill shard-1 && sleep 1 && rm -r $folder/shard-1" "$start shard-1" ;;
    flood) run flood $rate 70 --flood "$capacity" ;;
    zone) run zone $rate 370 --zone "$kill log-1 shard-1 gateway-1" "$start log-1 shard-1 gateway-1" ;;
    burst) run burst $rate 70 --burst keyword ;;
    skew) run skew $rate 110 --skew token ;;
    doomed) run doomed $rate 110 --skew token --doomed ;;
    dump) run dump $rate 110 --skew token --dump ;;
    mass-seal) run mass-seal $rate 110 --skew token --mass-seal ;;
    drift) run drift $rate 600 --drift ;;
    overload) run overload $rate 960 --overload "$capacity" ;;
    *) echo "there is no case $case" >&2 && exit 2 ;;
    esac
    echo -e "\n== $case"
    sed -n '/^Windows/,/^$/p' "$reports/$case.txt"
    grep -E ' timed: | missed in | missed, [0-9]+ refused|flood|loss|in every 10 s|single seconds|promise' "$reports/$case.txt"
done

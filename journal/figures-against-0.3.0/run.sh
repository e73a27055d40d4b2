#!/usr/bin/env bash
# From the root of a checkout, on 32 cores: `run.sh prepare FOLDER DATA`, then `run.sh measure FOLDER DATA`.
# DATA holds opinions-quarter.tar.xz and opinions.jsonl.gz. The figures go to FOLDER/*.out.
here=$(dirname "$0") folder=$2 data=$3
export TIDEMARK=${TIDEMARK:-$PWD/target/release/tidemark} OPENBLAS_NUM_THREADS=1 PYTHONPATH=benchmarks/peers:python/src
python=$folder/venv/bin/python

prepare() {
    mkdir -p "$folder"
    tar -xf "$data/opinions-quarter.tar.xz" -C "$folder" &
    (python3 -m venv "$folder/venv" && "$python" -m pip install -q httpx -r benchmarks/peers/requirements.txt) &
    cargo build --release --locked -q -p tidemark-workload --example dump || exit
    wait
    (target/release/examples/dump "$folder/dump" 1000000 400000 100000 &&
        timeout 560 "$python" "$here/fixed_rate.py" "$folder" load; echo "Qdrant: exit $? at $SECONDS s") &>"$folder/load.out" &
    cargo build --release --locked -q -p tidemark || exit
    wait
}

# Arguments: the cluster's cores, its port, and its documents.
loaded_cluster() {
    export TIDEMARK_URL=http://127.0.0.1:$2 TIDEMARK_OPINIONS=$folder/opinions
    taskset -c "$1" "$TIDEMARK" up --dir "$folder/$2" --http "127.0.0.1:$2" --partitions 2 --replicas 1 &>"$folder/$2.log" &
    cluster=$!
    timeout 60 sh -c "until grep -qs 'is ready' $folder/$2.log; do sleep 0.2; done"
    taskset -c 11-15 "$TIDEMARK" bench load --documents "$3" --seed 80417 2>&1 | tail -n 1
    sleep 60
}

kinds() {
    loaded_cluster 16-23 9100 4000000
    for run in 1 2 3; do taskset -c 11-15 "$TIDEMARK" bench kinds &>"$folder/kinds$run.out"; done
    kill $cluster
}

interfaces() {
    loaded_cluster 24-31 9200 1000000
    for _ in 1 2 3; do taskset -c 24-31 "$python" "$here/interfaces.py" "$data/opinions.jsonl.gz"; done
    kill $cluster
}

measure() {
    kinds &>"$folder/kinds.out" &
    interfaces &>"$folder/interfaces.out" &
    taskset -c 0-10 "$python" -u "$here/fixed_rate.py" "$folder" 10 &>"$folder/peers.out"
    wait
}

"$1"

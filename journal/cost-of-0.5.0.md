# What the corrections of 0.5.0 cost

Against 0.4.0 (a666f93b), a search at 0470990a takes 2% longer at p50, 12% longer at p99 and 4% more CPU. A keyword write is acknowledged 6% later at p50, and a write takes 5% more CPU.
Only the acknowledgements' ranges don't overlap. Both commits slowed from run to run, and the new one always ran second, so drift may explain a part.
The fixes were timed together, so no cost is traced to any one of them.

| Each of three runs | a666f93b | 0470990a |
| --- | --- | --- |
| Search p50, ms | 10.0 / 10.4 / 11.0 | 10.6 / 10.6 / 11.4 |
| Search p99, ms | 21.9 / 22.5 / 23.8 | 23.3 / 25.3 / 26.6 |
| Keyword acknowledged p50, ms | 20.4 / 21.6 / 22.3 | 22.7 / 23.0 / 23.9 |
| Keyword acknowledged p99, ms | 35.8 / 36.1 / 37.9 | 38.4 / 39.4 / 40.7 |
| CPU per search, µs | 4,255 / 4,170 / 4,287 | 4,120 / 4,559 / 4,420 |
| CPU per write, µs | 161 / 172 / 189 | 182 / 178 / 203 |
| Unfiltered recall@100 | 0.980 / 0.983 / 0.976 | 0.980 / 0.981 / 0.983 |

Testers measured two more costs at 1594e1e0, on a busy machine. Reading HTML for import takes 1.6 to 2.7 times 0.4.0's CPU (medians of three runs of `import --dry-run`).
A sorted collapse over 330,000 groups takes 1.5 to 2.7 times (one run).

The table above is of the workload alone. The other tables are of earlier commits, before the new seals and stamps.

## Method

The two commits took turns, 0.4.0 first, three runs each and no untimed run before them, on a separate 32-core machine that ran nothing else (AMD EPYC, virtual, on a shared host).
Each was built with `cargo build --release --locked -q -p tidemark`. A run was the workload and then two imports, and all six ended without an error.

The workload has 300,000 documents, 3,750 writes a second into each index and 500 searches a second, timed for 40 s:

    export TIDEMARK=$PWD/target/release/tidemark
    benchmarks/one-machine.sh 300000 3750 500 40 2>&1 | grep -E 'timed:|acknowledged p50|recall@100, unfiltered|CPU per'

Each import puts 2,000 published US court opinions and orders, 30 MB of text, into a fresh cluster:

    for rule in none standing; do
        d=$(mktemp -d)
        $TIDEMARK up --dir $d/c >$d/log 2>&1 & p=$!
        until grep -qs 'is ready' $d/log; do sleep 0.2; done
        [ $rule = none ] || $TIDEMARK seal --where docket=none-1 --forever --yes
        time $TIDEMARK import opinions.jsonl.gz --blank-vectors
        kill $p; wait $p; rm -rf $d
    done

## The workload, at a172a89d

| | a666f93b, each run | Median | a172a89d, each run | Median | Change | Ranges overlap |
| --- | --- | --- | --- | --- | --- | --- |
| Search p50, ms | 9.5 / 10.1 / 10.1 | 10.1 | 10.5 / 9.7 / 10.8 | 10.5 | +4% | yes |
| Search p99, ms | 21.4 / 23.2 / 21.6 | 21.6 | 25.0 / 22.9 / 25.7 | 25.0 | +16% | yes |
| Slowest search, ms | 39.2 / 50.9 / 38.4 | 39.2 | 57.3 / 40.7 / 62.7 | 57.3 | +46% | yes |
| CPU a search, µs | 3,931 / 4,195 / 4,447 | 4,195 | 4,520 / 3,499 / 4,709 | 4,520 | +8% | yes |
| Of that, dense | 2,331 / 2,357 / 2,549 | 2,357 | 2,557 / 2,155 / 2,608 | 2,557 | +8% | yes |
| Of that, keyword | 565 / 630 / 616 | 616 | 621 / 580 / 648 | 621 | +1% | yes |
| Of that, the gateway | 435 / 519 / 515 | 515 | 610 / 399 / 750 | 610 | +18% | yes |
| Dense recall@100, with no filter | 0.9803 / 0.9775 / 0.9830 | 0.9803 | 0.9843 / 0.9724 / 0.9828 | 0.9828 | +0.0025 | yes |
| CPU a write, µs | 147.8 / 155.3 / 154.3 | 154.3 | 168.1 / 183.3 / 189.9 | 183.3 | +19% | no |
| Of that, the gateway | 26.5 / 27.5 / 27.0 | 27.0 | 34.2 / 38.5 / 39.3 | 38.5 | +43% | no |
| Of that, the log | 66.2 / 66.3 / 66.8 | 66.3 | 71.2 / 81.6 / 83.2 | 81.6 | +23% | no |
| Of that, the shard | 28.1 / 35.3 / 34.9 | 34.9 | 36.4 / 37.4 / 39.1 | 37.4 | +7% | no |
| Keyword write acknowledged, p50, ms | 20.2 / 21.5 / 20.7 | 20.7 | 22.8 / 22.1 / 23.3 | 22.8 | +10% | no |
| Keyword write acknowledged, p99, ms | 34.3 / 37.4 / 35.6 | 35.6 | 40.4 / 39.2 / 41.2 | 40.4 | +13% | no |
| Dense write acknowledged, p50, ms | 25.6 / 25.9 / 25.5 | 25.6 | 28.3 / 27.5 / 28.2 | 28.2 | +10% | no |
| Dense write acknowledged, p99, ms | 42.5 / 43.8 / 42.0 | 42.5 | 47.6 / 45.8 / 46.6 | 46.6 | +10% | no |
| Token write acknowledged, p50, ms | 20.2 / 21.2 / 20.6 | 20.6 | 23.2 / 22.0 / 23.4 | 23.2 | +13% | no |
| Token write acknowledged, p99, ms | 33.8 / 36.6 / 34.3 | 34.3 | 39.7 / 37.4 / 39.7 | 39.7 | +16% | no |
| Keyword write searchable, p50, ms | 77.3 / 80.9 / 79.4 | 79.4 | 82.4 / 80.9 / 81.9 | 81.9 | +3% | yes |
| Keyword write searchable, p99, ms | 146 / 152 / 148 | 148 | 150 / 146 / 154 | 150 | +1% | yes |
| Dense write searchable, p50, ms | 75.3 / 74.2 / 77.3 | 75.3 | 77.3 / 90.6 / 82.4 | 82.4 | +9% | yes |
| Dense write searchable, p99, ms | 155 / 151 / 127 | 151 | 154 / 145 / 133 | 145 | -4% | yes |
| Token write searchable, p50, ms | 73.7 / 72.7 / 76.3 | 73.7 | 75.3 / 76.3 / 79.9 | 76.3 | +4% | yes |
| Token write searchable, p99, ms | 140 / 138 / 141 | 140 | 144 / 143 / 145 | 144 | +3% | no |

The log and the gateway account for most of the rise for a write, 15 and 12 µs of 29.
The host's CPU for a whole run, imports included, was 318 / 322 / 325 s against 346 / 327 / 367 s: +7%, with no overlap.

## Imports

| | a666f93b, each run | Median | a172a89d, each run | Median | Change | Ranges overlap |
| --- | --- | --- | --- | --- | --- | --- |
| No rule, s | 1.060 / 1.171 / 1.186 | 1.171 | 1.141 / 1.213 / 1.151 | 1.151 | -2% | yes |
| One rule standing, s | 1.122 / 1.289 / 1.093 | 1.122 | 1.154 / 1.111 / 1.125 | 1.125 | +0% | yes |

An import this short varies by up to 0.2 s between runs, so a change of a tenth could hide in it.

## Earlier, with fewer of the fixes

The same workload, again three runs each in turn:

| | a666f93b, each run | Median | 6be948fd, each run | Median | Change | Ranges overlap |
| --- | --- | --- | --- | --- | --- | --- |
| Search p50, ms | 10.2 / 10.7 / 10.2 | 10.2 | 10.6 / 11.0 / 10.4 | 10.6 | +4% | yes |
| Search p99, ms | 22.1 / 24.6 / 22.9 | 22.9 | 25.7 / 25.7 / 25.1 | 25.7 | +12% | no |
| CPU a search, µs | 4,251 / 4,472 / 4,413 | 4,413 | 4,495 / 4,615 / 4,275 | 4,495 | +2% | yes |
| Keyword write acknowledged, p50, ms | 21.6 / 21.5 / 21.0 | 21.5 | 24.1 / 24.2 / 23.3 | 24.1 | +12% | no |
| CPU a write, µs | 166.9 / 169.0 / 165.1 | 166.9 | 183.1 / 181.6 / 177.4 | 181.6 | +9% | no |

The later acknowledgements and the higher p99 of a search show both times. The step from +9% to +19% for a write's CPU comes mostly from 0.4.0's own figure, which was 166.9 µs then
and 154.3 µs above, while the new code's was 181.6 and 183.3 µs. 6be948fd and a172a89d were not timed side by side, so these runs don't tell what the fixes between them cost.

## Not timed

- A request with `at` or a cursor on a partition that has had a veil. It makes a second round to the shard, which waits up to 250 ms.
- Writes after a forced recovery, which always look their filings up, and retries without `stamp`, which rewrite their rows.
- Capacity, since the rates were fixed. Also larger collections, minutes of steady compaction and clusters on several machines.
- Searches on real text or with legal syntax, and searches under a standing rule or a veil.
- Many rules, or a rule that matches: the one rule here names a docket that no filing has.
- Imports of CSV, Parquet or text files, and imports that make vectors.
- Seals, erasures, holds and their replays, saved searches, backups, restores, splits, recoveries and the Python client.

## With the last fixes

The same method. Only the writes' ranges don't overlap.

| Each of three runs | a666f93b | 4bf8aba1 |
| --- | --- | --- |
| Search p50, ms | 11.0 / 10.7 / 10.9 | 10.7 / 11.5 / 10.9 |
| Search p99, ms | 24.2 / 23.8 / 24.6 | 25.6 / 28.4 / 24.2 |
| Keyword acknowledged p50, ms | 21.6 / 21.5 / 22.3 | 23.2 / 24.4 / 23.0 |
| CPU per search, µs | 4,816 / 4,442 / 4,255 | 4,087 / 4,911 / 4,278 |
| CPU per write, µs | 171 / 177 / 185 | 196 / 194 / 203 |

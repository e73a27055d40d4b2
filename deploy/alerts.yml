# Prometheus alerts. prometheus.yml shows how to scrape the gateways.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkGatewayDown
        expr: up{job="tidemark"} == 0
        for: 30s
        annotations:
          summary: Gateway {{ $labels.instance }} cannot be scraped. The other alerts need at least one.
      - alert: TidemarkNodeDown
        expr: max by (node) (tidemark_node_up) == 0
        for: 5m
        annotations:
          summary: Node {{ $labels.node }} is down. Start it again, or `tidemark admin forget` it.
      - alert: TidemarkNotServing
        expr: tidemark_ready == 0
        for: 30s
        annotations:
          summary: A gateway cannot answer searches. Its /readyz says why.
      - alert: TidemarkNoLeader
        expr: max by (index) (tidemark_has_leader) == 0
        for: 30s
        annotations:
          summary: The {{ $labels.index }} index takes no writes. Check the log nodes.
      - alert: TidemarkIndexLagging
        expr: max by (index) (tidemark_lag_seconds) > 5
        for: 1m
        annotations:
          summary: Shards are not keeping up with the {{ $labels.index }} index. Its puts are throttled at 10 s.
      - alert: TidemarkShardLagging
        expr: min by (node) (tidemark_node_lag_seconds) > 5
        for: 1m
        annotations:
          summary: Shard {{ $labels.node }} is not keeping up with the log. Check its disk and its CPU.
      - alert: TidemarkShardSlow
        expr: >-
          min by (node) (avg_over_time(tidemark_node_delay_seconds[2m])) > 0.005
          > 4 * scalar(quantile(0.1, min by (node) (avg_over_time(tidemark_node_delay_seconds[2m]))))
        for: 2m
        annotations:
          summary: Shard {{ $labels.node }} is far slower than the others. Check its CPU, its disk and its network.
      - alert: TidemarkShardQueueing
        expr: max by (node) (avg_over_time(tidemark_node_queue_wait_seconds[5m])) > 0.03
        for: 5m
        annotations:
          summary: Searches wait for the cores of shard {{ $labels.node }}. The gateways' slow-search log names the keys.
      - alert: TidemarkNoHeadroom
        expr: max by (of) (avg_over_time(tidemark_load_after_loss[5m])) > 0.85
        for: 10m
        annotations:
          summary: The present load would not survive the loss of a {{ $labels.of }}. `tidemark status` says where to add nodes.
      - alert: TidemarkDiskFilling
        expr: min by (node) (tidemark_node_disk_free_bytes / tidemark_node_disk_total_bytes) < 0.15
        for: 1m
        annotations:
          summary: The disk of {{ $labels.node }} is nearly full. Holds, and then puts, will be refused.
      - alert: TidemarkNodeWarns
        expr: max by (node) (delta(tidemark_node_warnings[5m])) > 20
        for: 5m
        annotations:
          summary: Node {{ $labels.node }} keeps logging warnings or errors. Read its log.
      - alert: TidemarkCpuStolen
        expr: max by (node) (deriv(tidemark_node_stolen_seconds[2m])) > 0.2
        for: 2m
        annotations:
          summary: The host of {{ $labels.node }} withholds over a fifth of its CPU time. Move it to another.
      - alert: TidemarkWriterBehind
        expr: time() - max by (index, writer) (tidemark_writer_timestamp_seconds) > 30
        for: 1m
        annotations:
          summary: Writer {{ $labels.writer }} of the {{ $labels.index }} index is behind or has stopped. Start it, or remove it.
      - alert: TidemarkKeyDominates
        expr: >-
          sum by (key) (rate(tidemark_key_search_seconds_total[2m]))
          / scalar(sum(rate(tidemark_key_search_seconds_total[2m]))) > 0.5
          and on () max(avg_over_time(tidemark_queue_wait_seconds[2m])) > 0.01
        for: 2m
        annotations:
          summary: Searches are queueing, and most of their time goes to the key {{ $labels.key }}.
      - alert: TidemarkThrottled
        expr: max by (index) (tidemark_throttled) == 1
        for: 1m
        annotations:
          summary: Puts into the {{ $labels.index }} index are refused, for lag or for a full disk.
      - alert: TidemarkStaleAnswers
        expr: histogram_quantile(0.99, sum by (index, le) (rate(tidemark_staleness_seconds_bucket[5m]))) > 5
        for: 5m
        annotations:
          summary: The {{ $labels.index }} stage is stale. /v1/status shows which writer is behind.
      - alert: TidemarkFilingsLeftOut
        expr: >-
          sum by (index) (rate(tidemark_left_out_total[5m]))
          / scalar(sum(rate(tidemark_request_seconds_count{route="/v1/search"}[5m]))) > 0.5
        for: 5m
        annotations:
          summary: Searches are losing filings that the {{ $labels.index }} index lacks. Its /missing lists them.
      - alert: TidemarkRefusals
        expr: >-
          sum(rate(tidemark_errors_total{code=~"overloaded|unavailable|too_stale"}[5m]))
          / sum(rate(tidemark_request_seconds_count[5m])) > 0.01
        for: 5m
        annotations:
          summary: More than 1% of requests are refused.
      - alert: TidemarkHoldsKeepMuch
        expr: max(tidemark_hold_budget_used) > 0.7
        for: 10m
        annotations:
          summary: Holds are near their budget. `tidemark hold list` shows what each costs.
      - alert: TidemarkLogBacklog
        expr: max by (index) (tidemark_log_backlog_bytes) > 5e9
        for: 10m
        annotations:
          summary: The {{ $labels.index }} log cannot be trimmed. Some partition has under two live replicas.
      - alert: TidemarkUnderReplicated
        expr: max(tidemark_under_replicated_batches) > 0 or max(tidemark_under_replicated_partitions) > 0
        for: 10m
        annotations:
          summary: Some data is short of a copy. Restart or replace the nodes that are down.
      - alert: TidemarkLostBatches
        expr: max by (index) (tidemark_lost_batches) > 0
        for: 1m
        annotations:
          summary: No running log node has some of the {{ $labels.index }} index's puts. Run tidemark admin lost-batches.
      # A rule's filings may stay withheld for years, so only new ones call for a look.
      - alert: TidemarkNewlyWithheld
        expr: max(tidemark_doubts) > max(min_over_time(tidemark_doubts[1h]))
        for: 5m
        annotations:
          summary: More filings are withheld than within the last hour. Run `tidemark seals withheld`.
      - alert: TidemarkBackupNotFollowing
        expr: max by (backup) (tidemark_backup_lag_commits) > 1000
        for: 1m
        annotations:
          summary: Backup {{ $labels.backup }} is getting no seals. Start `tidemark backup follow` again.

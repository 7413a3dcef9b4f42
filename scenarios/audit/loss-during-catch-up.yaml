# For 12 cores, at 4,500 calls/s: twice a region returns with a backlog, and another fails while it catches up.
extends: ../zimlo.yaml
warm_up: 10s
duration: 130s
drain_timeout: 5s
cluster: {cores_per_region: 3, server_config: {snapshot_interval_bytes: 128000000},
          server_java_options: [-Xmx3g], worker_java_options: [-Xmx2g]}
workload: {seed: 9208, starts_per_second: 300, status_reads_per_second: 1200, preloaded_task_count: 9000,
           preload_duration: 8s, task_duration: {min: 18s, mean: 30s, max: 6m}, request_bytes: 1500}
providers:
  - {name: airline, call_share: 0.50, reply_bytes: 1500}
  - {name: hotel, call_share: 0.25, reply_bytes: 1500, status_queries_per_second: 0}
  - {name: card, call_share: 0.15, reply_bytes: 1500, deduplicates: false}
  - {name: email, call_share: 0.10, reply_bytes: 1500, status_queries_per_second: 0, deduplicates: false}
faults:
  - {at: 2s, duration: 28s, target: a, inject: {kind: crash}}
  - {at: 30s, after_log: 'Handing over shard=\d+ to node=a1', duration: 8s, target: b, inject: {kind: isolate}}
  - {at: 70s, duration: 28s, target: c, inject: {kind: isolate}, expect_log: has applied its backlog}
  - {at: 101s, duration: 12s, target: a, inject: {kind: pause}}
expect: {max_takeover: 2m, max_heal_takeover: 2m, min_calls_per_second: 0}

# For 12 cores, at 6,000 calls/s: twice a region returns with an empty disk, and another fails while it is a witness.
extends: ../zimlo.yaml
warm_up: 10s
duration: 160s
drain_timeout: 5s
cluster: {cores_per_region: 3, server_config: {snapshot_interval_bytes: 32000000},
          server_java_options: [-Xmx3g], worker_java_options: [-Xmx2g]}
workload: {seed: 9101, starts_per_second: 400, status_reads_per_second: 1600, preloaded_task_count: 80000,
           preload_duration: 35s, request_bytes: 400}
providers:
  - {name: airline, call_share: 0.50, reply_bytes: 400}
  - {name: hotel, call_share: 0.25, reply_bytes: 400, status_queries_per_second: 0}
  - {name: card, call_share: 0.15, reply_bytes: 400, deduplicates: false}
  - {name: email, call_share: 0.10, reply_bytes: 400, status_queries_per_second: 0, deduplicates: false}
faults:
  - {at: 5s, duration: 8s, target: c, inject: {kind: crash, disk: empty}, expect_log: has joined as a witness}
  - {at: 20s, duration: 20s, target: a, inject: {kind: crash}}
  - {at: 85s, duration: 8s, target: c, inject: {kind: crash, disk: empty}, expect_log: has joined as a witness}
  - {at: 103s, duration: 20s, target: b, inject: {kind: isolate}}
expect: {max_takeover: 2m, max_heal_takeover: 2m, min_calls_per_second: 5700}

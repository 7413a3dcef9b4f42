warm_up: 0s
duration: 17s
cluster:
  server_config: {shard_count: 6}
workload:
  starts_per_second: 10
  task_duration: {mean: 7s, max: 10s}
  preloaded_task_count: 0
  operator_delay: 3s
providers:
  - {name: airline, call_share: 0.50, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10}
  - {name: hotel, call_share: 0.25, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 0}
  - {name: card, call_share: 0.15, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10, deduplicates: false}
  - {name: email, call_share: 0.10, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 0, deduplicates: false}
faults:
  - {at: 5s, target: a, inject: {kind: crash}}
expect:
  max_takeover: 10s

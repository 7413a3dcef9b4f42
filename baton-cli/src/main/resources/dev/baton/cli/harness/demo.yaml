warm_up: 8s
duration: 20s
workload:
  starts_per_second: 20
  task_duration: {mean: 7s, max: 10s}
  operator_delay: 3s
providers:
  - {name: airline, call_share: 0.50, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10}
  - {name: hotel, call_share: 0.25, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 0}
  - {name: card, call_share: 0.15, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10, deduplicates: false}
  - {name: email, call_share: 0.10, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 0, deduplicates: false}
faults:
  - {at: 6s, target: a, inject: {kind: crash}}
expect:
  max_takeover: 10s

# The Zimlo workload, scaled down for two cores: 300 calls/s, short tasks and fast providers.
# There is one provider of each kind, with and without deduplication and status queries.
workload:
  starts_per_second: 20
  task_duration: {mean: 10s, max: 20s}
  preloaded_task_count: 0
providers:
  - {name: airline, call_share: 0.50, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10}
  - {name: hotel, call_share: 0.25, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 0}
  - {name: card, call_share: 0.15, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10, deduplicates: false}
  - {name: email, call_share: 0.10, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 0, deduplicates: false}
expect:
  max_takeover: 10s
  max_heal_takeover: 10s
  query_cap_respected: true

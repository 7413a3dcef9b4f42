# main-job.yaml at 1.5 times the load on the same cores: 45,000 calls/s and 600,000 live tasks.
# It needs 32 cores, about 90 GiB of disk and --worker-java-option=-Xmx6g.
extends: main-job.yaml
workload:
  starts_per_second: 3000
  status_reads_per_second: 12000
  preloaded_task_count: 600000
providers:
  - {name: airline, call_share: 0.50, status_queries_per_second: 750}
  - {name: hotel, call_share: 0.25, status_queries_per_second: 750}
  - {name: card, call_share: 0.15, status_queries_per_second: 750}
  - {name: email, call_share: 0.10, status_queries_per_second: 750, deduplicates: false}
expect: {max_takeover: 2s, min_calls_per_second: 42750}

# main-job.yaml for 8 cores, without a fault: 2 cores a region, which the load keeps about 75% busy,
# so that spare CPU cannot hide a collapse. Heaps, status-query caps and open calls are scaled too.
extends: ../main-job.yaml
warm_up: 15s
duration: 30s
cluster:
  cores_per_region: 2
  provider_config: {max_concurrent_calls_per_server: 12500}
  server_java_options: [-Xmx2500m]
  worker_java_options: [-Xmx1200m]
workload:
  starts_per_second: 500
  status_reads_per_second: 2000
  preloaded_task_count: 100000
  preload_duration: 40s
providers:
  - {name: airline, call_share: 0.50, status_queries_per_second: 125}
  - {name: hotel, call_share: 0.25, status_queries_per_second: 125}
  - {name: card, call_share: 0.15, status_queries_per_second: 125}
  - {name: email, call_share: 0.10, status_queries_per_second: 125, deduplicates: false}
faults: []
expect: {max_takeover: 5s, max_heal_takeover: 5s, min_calls_per_second: null}

# overload-limits.yaml on one core a region. That leaves the load generator five of the eight cores,
# which it needs to offer ten times the capacity. On two it sends about 3,500 starts/s.
extends: overload-limits.yaml
cluster:
  cores_per_region: 1
  provider_config: {max_concurrent_calls_per_server: 6000}
  server_java_options: [-Xmx1500m]
  worker_java_options: [-Xmx800m]
workload:
  starts_per_second: 200
  status_reads_per_second: 800
  preloaded_task_count: 40000
expect:
  overload: {min_calls_per_second: 2700, min_surge_calls_per_second: 3600}

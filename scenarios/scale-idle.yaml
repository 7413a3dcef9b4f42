# The cost of 30 servers and 300 workers with almost no load. Run it with `baton distributed-test`.
extends: base/small.yaml
warm_up: 90s
duration: 60s
cluster:
  servers_per_region: 10
  workers_per_server: 10
  cores_per_region: 8
  server_config: {shard_count: 60}
  worker_java_options: [-Xmx64m, -XX:+UseSerialGC, -XX:TieredStopAtLevel=1, -XX:-UseTransparentHugePages]
workload: {starts_per_second: 0.1}
expect:
  owners_unchanged: true
  resources: {max_cores: 0.25}

# For tests of safety and recovery on a small, shared machine: 75 calls/s, a quarter of the default
# shard count, and generous time limits.
extends: small.yaml
warm_up: 10s
cluster:
  server_config: {shard_count: 6}
workload: {starts_per_second: 5}
expect: {max_takeover: 30s, max_heal_takeover: 30s}

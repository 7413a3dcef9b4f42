# 30k.yaml with 100,000 calls/s and 1.34 million live tasks on 12 machines.
extends: 30k.yaml
cluster: {servers_per_region: 4, server_config: {shard_count: 48}}
workload: {starts_per_second: 6700, status_reads_per_second: 26800, preloaded_task_count: 1340000}
expect: {min_calls_per_second: 95000}

# 30k.yaml with 300,000 calls/s and 4 million live tasks on 36 machines.
extends: 30k.yaml
cluster: {servers_per_region: 12, server_config: {shard_count: 144}}
workload: {starts_per_second: 20000, status_reads_per_second: 80000, preloaded_task_count: 4000000}
expect: {min_calls_per_second: 285000}

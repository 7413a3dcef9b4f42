# Three times the servers and load of scale-machines-1x.yaml, within the same limits: 1.2 million
# live tasks and 90,000 calls/s on nine machines of eight cores, for `baton distributed-test`.
extends: scale-machines-1x.yaml
cluster: {servers_per_region: 3}
workload: {starts_per_second: 6000, status_reads_per_second: 24000, preloaded_task_count: 1200000}
expect: {min_calls_per_second: 85500}

# Three times the servers and load of scale-1x.yaml, within the same limits, for 32 cores. The
# efficiency is the baseline's CPU per call divided by this run's, and should be at least 80%.
extends: scale-1x.yaml
cluster: {servers_per_region: 3, cores_per_region: 6}
workload: {starts_per_second: 600, status_reads_per_second: 2400, preloaded_task_count: 120000}
expect: {min_calls_per_second: 8550}

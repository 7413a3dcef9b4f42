# peak-slow-jitter.yaml for 8 cores and 6 GiB of disk, at 2,400 calls/s. An election or a handover
# changes the owner epochs of a shard's tasks, and so fails the run.
extends: ../peak-slow-jitter.yaml
cluster:
  cores_per_region: 2
  server_config: {snapshot_interval_bytes: 100000000}
workload: {starts_per_second: 160, status_reads_per_second: 640, preloaded_task_count: 32000}
expect: {min_calls_per_second: 2280}

# Zimlo's peak at full size: 400,000 live tasks, 2,000 starts/s, 30,000 calls/s and 8,000 status
# reads/s. It loses a region, stays on two, brings the region back and loses another.
# It needs 32 cores, 64 GiB of memory and about 100 GiB of disk.
warm_up: 60s
duration: 5m
# Tasks last up to 40 minutes, so the unfinished ones are judged by their last status.
drain_timeout: 10s
cluster:
  cores_per_region: 8
  # Shortened from 24 hours, to fit the disk.
  retention: 1m
workload:
  starts_per_second: 2000
  region_shares: [0.60, 0.25, 0.15]
  task_duration: {min: 2m, mean: 200s, max: 40m}
  call_count: {min: 5, mean: 15, max: 30}
  status_reads_per_second: 8000
  preloaded_task_count: 400000
providers:
  - {name: airline, call_share: 0.50}
  - {name: hotel, call_share: 0.25}
  - {name: card, call_share: 0.15}
  - {name: email, call_share: 0.10, deduplicates: false}
faults:
  - {at: 45s, duration: 60s, target: a, inject: {kind: crash}}
  - {at: 240s, target: b, inject: {kind: isolate}}
# The promise. docs/performance.md compares the measured figures with the targets.
expect: {max_takeover: 2m, min_calls_per_second: 28500}

# peak-overload.yaml in three minutes, from 25,000 calls/s. Tasks last 30 s, so that the calls double
# soon after the starts.
extends: peak-overload.yaml
warm_up: 25s
duration: 120s
cluster: {retention: 15s}
workload:
  starts_per_second: 1667
  status_reads_per_second: 6667
  task_duration: {min: 20s, mean: 30s, max: 5m}
  preloaded_task_count: 50000
  preload_duration: 25s
faults:
  - {at: 5s, duration: 75s, inject: {kind: overload, multiplier: 2}}
expect: {min_calls_per_second: 23750}

# The Zimlo workload without faults. Tasks last 30 s instead of 200 s, so that a run reaches its
# steady state quickly. Choose the load with --rate.
warm_up: 45s
duration: 30s
drain_timeout: 2s
cluster: {cores_per_region: 8}
workload:
  task_duration: {mean: 30s, max: 60s}
  # A slow preload would make first sleeps end late, during the measurement.
  preloaded_task_count: 0

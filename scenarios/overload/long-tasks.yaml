# Tasks last 21 minutes on average: 6.3 times the live tasks at the same call rate and with the same
# heaps, so most of them do not fit a worker's cache. No worker may lose its session.
extends: base.yaml
duration: 90s
workload:
  task_duration: {min: 15m, mean: 21m, max: 40m}
  preloaded_task_count: 630000
  preload_duration: 150s
expect: {max_stalls: 0, owners_unchanged: true}

# The worst takeover storm, for 32 cores: at 30,000 calls/s, all 130,000 waiting tasks of a region
# are signalled at the moment of its crash.
extends: zimlo.yaml
warm_up: 10s
duration: 50s
drain_timeout: 1s
workload:
  task_duration: {min: 20s, mean: 30s, max: 5m}
  preloaded_task_count: 60000
  waiting_task_count: 390000
  preload_duration: 35s
faults:
  - {at: 5s, target: a, inject: {kind: crash}}
  - {at: 5s, duration: 0s, target: a, inject: {kind: signal_waiting_tasks}}
expect: {max_signal_burst: 30s, min_calls_per_second: null}

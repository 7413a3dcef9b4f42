# All waiting tasks of a region are signalled at the moment of its crash.
extends: base/small.yaml
duration: 35s
workload: {waiting_task_count: 2000, preload_duration: 15s}
faults:
  - {at: 5s, target: a, inject: {kind: crash}}
  - {at: 5s, duration: 0s, target: a, inject: {kind: signal_waiting_tasks}}
expect: {max_signal_burst: 30s}

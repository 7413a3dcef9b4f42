# The timers of most live tasks are due in the same second, just as a region crashes.
extends: base/small.yaml
warm_up: 50s
duration: 35s
workload: {waiting_task_count: 1000, preload_duration: 10s, waiting_tasks_due_after: 60s}
faults:
  - {at: 10s, target: a, inject: {kind: crash}}

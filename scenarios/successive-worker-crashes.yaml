# The workers of all three regions are killed within a second, while they replay a burst of tasks.
# Those tasks are suspected of the crashes, and must resume promptly on a worker in a distant region.
extends: base/small.yaml
warm_up: 30s
duration: 40s
workload: {starts_per_second: 10, waiting_task_count: 2000, preload_duration: 15s, waiting_tasks_due_after: 40s}
faults:
  # The expired sessions empty the workers' caches, so every timer of the burst needs a load.
  - {at: 0s, duration: 4s, stops_quorum: true, inject: {kind: pause, processes: workers}}
  - {at: 10600ms, target: a, inject: {kind: kill, processes: workers}}
  - {at: 11100ms, target: b, inject: {kind: kill, processes: workers}}
  - {at: 11600ms, duration: 100ms, target: c, inject: {kind: kill, processes: workers}}

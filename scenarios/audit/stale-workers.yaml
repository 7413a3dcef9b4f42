# Paused workers resume after their server has restarted, or while their region is isolated.
extends: ../base/frequent-snapshots.yaml
duration: 95s
workload: {seed: 9104}
faults:
  - {at: 3s, duration: 22s, target: a, inject: {kind: pause, processes: workers}}
  - {at: 8s, duration: 2s, target: a, inject: {kind: kill, processes: server}}
  - {at: 35s, duration: 8s, target: b, inject: {kind: pause}}
  - {at: 39s, duration: 10s, target: b, inject: {kind: isolate}}
  - {at: 65s, duration: 3s, target: c, inject: {kind: pause, processes: workers}}
  - {at: 75s, duration: 3s, target: a, inject: {kind: pause}}
expect: {max_takeover: 2m, max_heal_takeover: 2m, stale_work_refused: true}

# Paused workers resume after their server has restarted, or while their region is isolated.
extends: ../base/frequent-snapshots.yaml
duration: 95s
workload: {seed: 9204}
faults:
  - {at: 3s, duration: 8s, target: c, inject: {kind: pause}}
  - {at: 7s, duration: 10s, target: c, inject: {kind: isolate}}
  - {at: 30s, duration: 3s, target: a, inject: {kind: pause, processes: workers}}
  - {at: 40s, duration: 3s, target: b, inject: {kind: pause}}
  - {at: 58s, duration: 22s, target: a, inject: {kind: pause, processes: workers}}
  - {at: 63s, duration: 2s, target: a, inject: {kind: kill, processes: server}}
expect: {max_takeover: 2m, max_heal_takeover: 2m, stale_work_refused: true}

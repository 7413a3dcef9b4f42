# Every ID is started in all regions. A start that waits in a paused or isolated server may arrive
# after its task's retention, and must not run it again.
extends: ../base/frequent-snapshots.yaml
duration: 100s
cluster: {retention: 5s}
workload: {seed: 9806, all_region_start_fraction: 1.0}
faults:
  - {at: 3s, duration: 25s, target: a, inject: {kind: pause, processes: server}}
  - {at: 42s, duration: 3s, target: b, inject: {kind: crash, disk: empty}}
  - {at: 68s, duration: 25s, target: c, inject: {kind: isolate}}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

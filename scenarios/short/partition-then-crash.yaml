# A region is isolated and must refuse all work. After it has returned, another region crashes.
extends: ../base/light.yaml
duration: 40s
# At the base's 5 starts/s, the region has no call to withhold in about one of 450 runs.
workload: {starts_per_second: 8}
faults:
  - {at: 2s, duration: 12s, target: a, inject: {kind: isolate}}
  - {at: 28s, target: b, inject: {kind: crash}}
expect: {stale_work_refused: true}

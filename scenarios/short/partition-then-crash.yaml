# A region is isolated and must refuse all work. After it has returned, another region crashes.
extends: ../base/light.yaml
duration: 40s
faults:
  - {at: 2s, duration: 12s, target: a, inject: {kind: isolate}}
  - {at: 28s, target: b, inject: {kind: crash}}
expect: {stale_work_refused: true}

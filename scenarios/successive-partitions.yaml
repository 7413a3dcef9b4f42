# Each region is isolated in turn, after the previous one has returned.
extends: base/small.yaml
duration: 80s
faults:
  - {at: 5s, duration: 15s, target: a, inject: {kind: isolate}}
  - {at: 30s, duration: 15s, target: b, inject: {kind: isolate}}
  - {at: 55s, duration: 15s, target: c, inject: {kind: isolate}}
expect: {stale_work_refused: true}

# A region's workers are frozen for 1 s, 5 s and 90 s, and resumed after the takeover.
extends: base/small.yaml
duration: 145s
faults:
  - {at: 5s, duration: 1s, target: a, inject: {kind: pause, processes: workers}}
  - {at: 20s, duration: 5s, target: b, inject: {kind: pause, processes: workers}}
  - {at: 40s, duration: 90s, target: c, inject: {kind: pause, processes: workers}}
expect: {stale_work_refused: true}

# Workers are killed while their servers stay up, so no outcome may become unknown.
extends: base/small.yaml
duration: 40s
faults:
  - {at: 5s, duration: 12s, target: a, inject: {kind: kill, processes: workers}}
  - {at: 25s, target: b, inject: {kind: kill, processes: workers}}

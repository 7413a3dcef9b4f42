extends: main-job.yaml
duration: 182s
faults:
  - {at: 20s, duration: 45s, target: a, inject: {kind: crash}}
  - {at: 102s, duration: 45s, target: b, inject: {kind: crash}}

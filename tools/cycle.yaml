extends: ../scenarios/main-job.yaml
duration: 122s
faults:
  - {at: 12s, duration: 45s, target: a, inject: {kind: crash}}
  - {at: 107s, target: b, inject: {kind: isolate}}

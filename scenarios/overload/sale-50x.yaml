# Fifty times the starts for 20 s.
extends: ../base/overload-one-core.yaml
duration: 50s
faults:
  - {at: 10s, duration: 20s, inject: {kind: overload, multiplier: 50}}

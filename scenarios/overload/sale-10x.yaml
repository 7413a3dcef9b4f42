# Ten times the starts for 45 s.
extends: ../base/overload-limits.yaml
duration: 80s
faults:
  - {at: 10s, duration: 45s, inject: {kind: overload, multiplier: 10}}

# Fifty times the starts for 20 s. The report shows how many of them the load generator could send.
extends: ../base/overload-limits.yaml
duration: 50s
faults:
  - {at: 10s, duration: 20s, inject: {kind: overload, multiplier: 50}}

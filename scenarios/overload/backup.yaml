# A full and an incremental backup, on servers that are about 75% busy, cause no stall.
extends: base.yaml
duration: 105s
faults:
  - {at: 3s, duration: 1s, inject: {kind: backup}}
  - {at: 75s, duration: 1s, inject: {kind: backup}}
expect: {max_stalls: 0}

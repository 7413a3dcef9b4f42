# A full backup and two incremental ones, on servers that are about 75% busy, cause no stall.
extends: base.yaml
duration: 80s
faults:
  - {at: 5s, duration: 1s, inject: {kind: backup}}
  - {at: 45s, duration: 1s, inject: {kind: backup}}
  - {at: 62s, duration: 1s, inject: {kind: backup}}
expect: {max_stalls: 0}

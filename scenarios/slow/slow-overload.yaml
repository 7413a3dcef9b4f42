# When all regions are overloaded, no task may move.
extends: ../base/slow-region.yaml
duration: 60s
cluster: {cores_per_region: 1}
faults:
  - {at: 5s, duration: 15s, inject: {kind: overload, multiplier: 200}}
expect: {overload_refused: true, owners_unchanged: true, max_takeover: null, max_heal_takeover: 30s, max_stalls: null}

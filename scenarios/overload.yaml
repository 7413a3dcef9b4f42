# Far more starts arrive than one core for each region can run. They must be refused with 429 while
# running tasks go on.
extends: base/small.yaml
duration: 60s
cluster: {cores_per_region: 1}
faults:
  - {at: 5s, duration: 15s, inject: {kind: overload, multiplier: 50}}
expect: {overload_refused: true, owners_unchanged: true, max_takeover: null, max_heal_takeover: 30s}

# Every task ID is started in all three regions at once, also during a takeover.
extends: base/small.yaml
duration: 30s
workload: {all_region_start_fraction: 1.0}
faults:
  - {at: 5s, duration: 15s, target: a, inject: {kind: isolate}}

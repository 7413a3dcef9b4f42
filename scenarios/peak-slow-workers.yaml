# For 32 cores: a region's workers have one core.
extends: base/slow-region-at-peak.yaml
faults:
  - {at: 15s, duration: 90s, target: a, inject: {kind: limit_cores, processes: workers, cores: 1}}

# For 32 cores: a region's round trip to the providers takes 2 s longer.
extends: base/slow-region-at-peak.yaml
faults:
  - {at: 15s, duration: 90s, target: a, inject: {kind: slow_links, to: providers, delay: 2s}}

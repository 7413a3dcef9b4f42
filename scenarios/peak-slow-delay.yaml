# For 32 cores: a region's round trips to the others take 300 ms longer.
extends: base/slow-region-at-peak.yaml
faults:
  - {at: 15s, duration: 90s, target: a, inject: {kind: slow_links, delay: 300ms}}

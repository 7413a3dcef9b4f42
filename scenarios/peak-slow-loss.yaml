# For 32 cores: a region's links to the others lose 10% of their packets.
extends: base/slow-region-at-peak.yaml
faults:
  - {at: 15s, duration: 90s, target: a, inject: {kind: slow_links, loss_percent: 10}}

# For 32 cores: a region's links to the others have half of the bandwidth that they need.
extends: base/slow-region-at-peak.yaml
faults:
  - {at: 15s, duration: 90s, target: a, inject: {kind: slow_links, throughput: {fraction: 0.5}}}

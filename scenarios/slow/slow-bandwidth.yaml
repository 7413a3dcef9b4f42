# A region's links to the others have half of the bandwidth that they need.
extends: ../base/slow-region.yaml
faults:
  - {at: 12s, duration: 30s, target: a, inject: {kind: slow_links, throughput: {fraction: 0.5}}}

# A region's links to the others lose 10% of their packets.
extends: ../base/slow-region.yaml
faults:
  - {at: 12s, duration: 30s, target: a, inject: {kind: slow_links, loss_percent: 10}}

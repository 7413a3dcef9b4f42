# A region's round trip to the providers takes 2 s longer.
extends: ../base/slow-region.yaml
faults:
  - {at: 12s, duration: 30s, target: a, inject: {kind: slow_links, to: providers, delay: 2s}}

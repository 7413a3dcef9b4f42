# A region's round trips to the others take 300 ms longer.
extends: ../base/slow-region.yaml
faults:
  - {at: 12s, duration: 30s, target: a, inject: {kind: slow_links, delay: 300ms}}

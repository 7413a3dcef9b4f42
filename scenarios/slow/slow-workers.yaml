# A region's workers run for 5 ms in every 800.
extends: ../base/slow-region.yaml
faults:
  - {at: 12s, duration: 30s, target: a, inject: {kind: duty_cycle, processes: workers, run: 5ms, stop: 795ms}}

# A server runs for 10 ms in every 250.
extends: ../base/slow-region.yaml
faults:
  - {at: 12s, duration: 30s, target: a, inject: {kind: duty_cycle, processes: server, run: 10ms, stop: 240ms}}

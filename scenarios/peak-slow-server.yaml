# For 32 cores: a server has a quarter of its cores.
extends: base/slow-region-at-peak.yaml
faults:
  - {at: 15s, duration: 90s, target: a, inject: {kind: limit_cores, processes: server, cores: 2}}

# For 32 cores: a server's disk has a third of the throughput that it needs.
extends: base/slow-region-at-peak.yaml
cluster: {disk: throttled}
faults:
  - {at: 15s, duration: 90s, target: a, inject: {kind: slow_disk, throughput: {fraction: 0.33}}}

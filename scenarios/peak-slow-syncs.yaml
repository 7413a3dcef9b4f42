# For 32 cores: a server's syncs take 300 ms.
extends: base/slow-region-at-peak.yaml
cluster: {disk: throttled}
faults:
  - {at: 15s, duration: 90s, target: a, inject: {kind: slow_disk, sync_delay: 300ms}}

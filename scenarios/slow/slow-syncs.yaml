# A server's syncs take 300 ms.
extends: ../base/slow-region.yaml
cluster: {disk: throttled}
faults:
  - {at: 12s, duration: 30s, target: a, inject: {kind: slow_disk, sync_delay: 300ms}}

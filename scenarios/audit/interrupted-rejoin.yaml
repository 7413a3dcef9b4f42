# A region returns with an old disk and loses power while it rejoins. Another returns with an empty
# disk, and the third is isolated while that one starts and rejoins.
extends: ../base/small.yaml
duration: 100s
cluster: {disk: volatile, server_config: {snapshot_interval_bytes: 1000000}}
workload: {seed: 9802}
faults:
  - {at: 1s, duration: 0s, target: a, inject: {kind: copy_disk}}
  - {at: 16s, duration: 3s, target: a, inject: {kind: crash, disk: old}}
  - {at: 19s, after_log: has joined as a witness, duration: 1s, target: a, inject: {kind: crash, disk: synced_only}}
  - {at: 55s, duration: 3s, target: b, inject: {kind: crash, disk: empty}, expect_log: has joined as a witness}
  - {at: 63s, duration: 8s, target: c, inject: {kind: isolate}, stops_quorum: true}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

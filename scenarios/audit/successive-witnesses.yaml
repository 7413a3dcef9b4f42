# Each region in turn is isolated until it needs a checkpoint, and the next as soon as it is back.
extends: ../base/small.yaml
duration: 100s
cluster: {server_config: {snapshot_interval_bytes: 1000000}}
network: {jitter: 10ms}
workload: {seed: 9205}
faults:
  - {at: 3s, duration: 24s, target: c, inject: {kind: isolate}, expect_log: has joined as a witness}
  - {at: 29s, duration: 24s, target: b, inject: {kind: isolate}, expect_log: has joined as a witness}
  - {at: 55s, duration: 20s, target: a, inject: {kind: crash, disk: empty}}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

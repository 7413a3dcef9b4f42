# Each region in turn returns with a flipped byte: in a history file, the log and the database.
extends: ../base/frequent-snapshots.yaml
duration: 100s
workload: {seed: 9804, task_duration: {mean: 20s, max: 30s}}
faults:
  - {at: 8s, duration: 1s, target: a, inject: {kind: crash, flip_byte_in: "shards/*/state/history-*"}}
  - {at: 30s, duration: 1s, target: b, inject: {kind: crash, flip_byte_in: "log/*.segment"}}
  - {at: 58s, duration: 1s, target: c, inject: {kind: crash, flip_byte_in: "shards/*/state/*.sst"}}
  - {at: 88s, target: b, inject: {kind: crash}}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

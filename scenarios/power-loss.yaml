# A region loses power, and with it every write that it had not synced. It returns, and another
# region does the same.
extends: base/frequent-snapshots.yaml
duration: 65s
cluster: {disk: volatile}
faults:
  - {at: 5s, duration: 10s, target: a, inject: {kind: crash, disk: synced_only}}
  - {at: 40s, duration: 10s, target: b, inject: {kind: crash, disk: synced_only}}

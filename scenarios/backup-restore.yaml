# Two backups under load, the second while a region is down. Then all three regions lose their disks,
# and are restored. Every task of the backup must complete, and no provider may apply a call twice.
extends: base/small.yaml
duration: 150s
cluster: {secure: true}
workload: {task_duration: {mean: 30s, max: 60s}}
faults:
  - {at: 5s, duration: 1s, inject: {kind: backup}}
  - {at: 25s, duration: 25s, target: a, inject: {kind: crash}}
  - {at: 30s, duration: 1s, inject: {kind: backup}}
  - {at: 70s, duration: 2s, inject: {kind: restore}, stops_quorum: true}
# The second limit includes the restore, the start of every process and the reconciliation.
expect: {max_takeover: 2m, max_heal_takeover: 2m}

# Region b is lost while replicas move to a2, and returns with disks from before the moves. The loss
# of region c then shows that the replicas in a and b are current.
extends: base/small.yaml
duration: 100s
cluster: {servers_per_region: 2, spare_hosts: {a2: a}}
faults:
  - {at: 2s, duration: 0s, target: b, inject: {kind: copy_disk}}
  - {at: 10s, duration: 0s, target: a2, inject: {kind: add_nodes}}
  - {at: 10s, after_log: "Completed the move", duration: 15s, target: b, inject: {kind: crash, disk: old}}
  - {at: 85s, target: c, inject: {kind: crash}}

# All regions lose power while replicas move to a2, and region b while they move from a1.
extends: ../base/frequent-snapshots.yaml
duration: 100s
cluster: {disk: volatile, servers_per_region: 2, spare_hosts: {a2: a}}
workload: {seed: 9803}
faults:
  - {at: 5s, duration: 0s, target: a2, inject: {kind: add_nodes}}
  - {at: 5s, after_log: Completed the move, duration: 1s, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
  - {at: 55s, duration: 0s, target: a1, inject: {kind: remove_nodes}}
  - {at: 56s, duration: 2s, target: b, inject: {kind: crash, disk: synced_only}}
  - {at: 90s, target: c, inject: {kind: crash}}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

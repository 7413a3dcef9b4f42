# Three times, a region crashes and the other two lose power while they elect its successors.
extends: ../base/frequent-snapshots.yaml
duration: 95s
cluster: {disk: volatile}
workload: {seed: 9801, all_region_start_fraction: 0.2}
faults:
  - {at: 4s, duration: 2s, target: a, inject: {kind: crash, disk: synced_only}}
  - {at: 4550ms, duration: 1s, target: b, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
  - {at: 4650ms, duration: 1s, target: c, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
  - {at: 36s, duration: 2s, target: b, inject: {kind: crash, disk: synced_only}}
  - {at: 36700ms, duration: 1s, target: c, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
  - {at: 68s, duration: 6s, target: c, inject: {kind: isolate}}
  - {at: 68s, after_log: Started leading, duration: 1s, target: a, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
  - {at: 68s, after_log: Started leading, duration: 1s, target: b, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

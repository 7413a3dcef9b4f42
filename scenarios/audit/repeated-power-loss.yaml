# All regions lose power three times, with frequent snapshots and expiry.
extends: ../base/frequent-snapshots.yaml
duration: 95s
cluster: {disk: volatile, retention: 1m}
workload: {seed: 9203, all_region_start_fraction: 0.2}
faults:
  - {at: 4s, duration: 1s, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
  - {at: 39s, duration: 1s, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
  - {at: 66s, duration: 1s, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

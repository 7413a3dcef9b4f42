# All regions lose power after a witness has installed its first checkpoint, and again while another downloads one.
extends: ../base/frequent-snapshots.yaml
duration: 95s
cluster: {disk: volatile}
workload: {seed: 9202}
faults:
  - {at: 10s, duration: 5s, target: c, inject: {kind: crash, disk: empty}}
  - {at: 15s, after_log: Installed a checkpoint, duration: 1s, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
  - {at: 55s, duration: 5s, target: a, inject: {kind: crash, disk: empty}}
  - {at: 60s, after_log: Downloading a checkpoint, duration: 1s, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

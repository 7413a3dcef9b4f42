# All three regions lose power at once. Everything acknowledged must have been synced.
extends: base/frequent-snapshots.yaml
duration: 40s
cluster: {disk: volatile}
faults:
  - {at: 5s, duration: 2s, target: all, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
# The limits include the start of every process.
expect: {max_takeover: 30s, max_heal_takeover: 30s}

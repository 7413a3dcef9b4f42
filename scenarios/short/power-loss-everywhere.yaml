# All three regions lose power at once. Everything acknowledged must have been synced.
extends: ../base/light.yaml
duration: 20s
cluster: {disk: volatile}
faults:
  - {at: 2s, duration: 1s, target: all, inject: {kind: crash, disk: synced_only}, stops_quorum: true}
# The limit includes the start of six JVMs at once.
expect: {max_heal_takeover: 1m}

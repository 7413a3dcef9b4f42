# All three regions lose power at once. Everything acknowledged must have been synced.
extends: ../base/light.yaml
duration: 35s
cluster: {disk: volatile}
faults:
  - {at: 2s, duration: 1s, target: all, inject: {kind: crash, disk: synced_only}, stops_quorum: true}

# A server that returned with an empty disk is killed while it downloads snapshots. The loss of
# another region shows that it has caught up after all.
extends: base/frequent-snapshots.yaml
duration: 70s
faults:
  - {at: 10s, duration: 5s, target: a, inject: {kind: crash, disk: empty}}
  - at: 15s
    after_log: "Downloading a checkpoint"
    duration: 1s
    target: a
    inject: {kind: kill, processes: server}
  - {at: 55s, target: b, inject: {kind: crash}}

# A region returns with an empty disk. The loss of another region shows that it has caught up.
extends: base/frequent-snapshots.yaml
duration: 60s
faults:
  - {at: 5s, duration: 10s, target: a, inject: {kind: crash, disk: empty}}
  - {at: 45s, target: b, inject: {kind: crash}}

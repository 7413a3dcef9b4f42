# SDK task code over TLS, through an old disk, a pause and the loss of another region.
extends: ../base/frequent-snapshots.yaml
duration: 85s
cluster: {secure: true, typed_tasks: true}
workload: {seed: 9107}
faults:
  - {at: 1s, duration: 0s, target: b, inject: {kind: copy_disk}}
  - {at: 8s, duration: 6s, target: a, inject: {kind: pause}}
  - {at: 30s, duration: 4s, target: b, inject: {kind: crash, disk: old}}
  - {at: 60s, target: c, inject: {kind: crash}}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

# SDK task code over TLS, through an old disk, a pause and the loss of another region.
extends: ../base/frequent-snapshots.yaml
duration: 85s
cluster: {secure: true, typed_tasks: true}
workload: {seed: 9207}
faults:
  - {at: 2s, duration: 0s, target: c, inject: {kind: copy_disk}}
  - {at: 16s, duration: 4s, target: c, inject: {kind: crash, disk: old}}
  - {at: 44s, duration: 6s, target: b, inject: {kind: pause}}
  - {at: 60s, target: a, inject: {kind: crash}}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

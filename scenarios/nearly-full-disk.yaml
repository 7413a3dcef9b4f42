# Every disk is nearly full for a while. Starts must be refused while running tasks go on.
extends: base/small.yaml
duration: 35s
cluster: {disk: limited}
faults:
  - {at: 5s, duration: 12s, target: all, inject: {kind: fill_disk, free_bytes: 40000000}}
expect: {overload_refused: true}

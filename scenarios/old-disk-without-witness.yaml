# While c is isolated, only a and b hold the new writes. Then a returns with a disk from before
# them, and meets c while b is isolated. Together a and c are a majority that has forgotten
# acknowledged writes, so they must wait for b.
extends: base/small.yaml
duration: 75s
faults:
  - {at: 2s, duration: 0s, target: a, inject: {kind: copy_disk}}
  - {at: 10s, duration: 17s, target: c, inject: {kind: isolate}}
  - {at: 25s, duration: 1s, target: a, inject: {kind: crash, disk: old}}
  - {at: 25s, duration: 25s, target: b, inject: {kind: isolate}, stops_quorum: true}

# A region returns with a copy of its disk from 15 s before its crash. The loss of another region
# shows that it has caught up.
extends: base/small.yaml
duration: 65s
faults:
  - {at: 2s, duration: 0s, target: a, inject: {kind: copy_disk}}
  - {at: 17s, duration: 5s, target: a, inject: {kind: crash, disk: old}}
  - {at: 50s, target: b, inject: {kind: crash}}

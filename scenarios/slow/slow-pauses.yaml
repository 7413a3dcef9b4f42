# Each server is frozen once for 900 ms, as by a long collection. That must move no task.
extends: ../base/slow-region.yaml
duration: 25s
faults:
  - {at: 3s, duration: 900ms, target: a, inject: {kind: pause, processes: server}}
  - {at: 10s, duration: 900ms, target: b, inject: {kind: pause, processes: server}}
  - {at: 17s, duration: 900ms, target: c, inject: {kind: pause, processes: server}}
expect: {owners_unchanged: true, max_heal_takeover: 1s, max_stalls: 3}

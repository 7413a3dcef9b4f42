# A region's worker is frozen for longer than its lease, as by a full collection. Its tasks move to
# the other regions and back. Each pause may cause one stall, which ends within a second of the heal.
extends: base.yaml
duration: 45s
faults:
  - {at: 5s, duration: 2s, target: a, inject: {kind: pause, processes: workers}}
  - {at: 25s, duration: 2s, target: b, inject: {kind: pause, processes: workers}}
expect: {max_takeover: 3s, max_heal_takeover: 1s, max_stalls: 2}

# Leaders pause for about one election timeout, their successors pause after winning, and clocks jump.
extends: ../base/frequent-snapshots.yaml
duration: 95s
cluster: {shiftable_clocks: true}
network: {jitter: 10ms}
workload: {seed: 9805, all_region_start_fraction: 0.2}
faults:
  - {at: 3s, duration: 600ms, target: a, inject: {kind: pause, processes: server}}
  - {at: 3s, after_log: Started leading, duration: 3s, target: b, inject: {kind: pause, processes: server}}
  - {at: 18000ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 19400ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 20800ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 22200ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 23600ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 25000ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 26400ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 27800ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 29200ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 30600ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 32000ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 33400ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 34800ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 36200ms, duration: 700ms, target: c, inject: {kind: pause, processes: server}}
  - {at: 22s, duration: 10s, target: b, inject: {kind: cut_link, peer: a, direction: outbound}, stops_quorum: true}
  - {at: 45s, duration: 30s, target: b, inject: {kind: shift_clock, offset_seconds: -600}}
  - {at: 52s, duration: 6s, target: a, inject: {kind: pause}}
  - {at: 57s, duration: 6s, target: b, inject: {kind: pause}, stops_quorum: true}
  - {at: 62s, duration: 6s, target: c, inject: {kind: pause}, stops_quorum: true}
  - {at: 80s, duration: 8s, target: a, inject: {kind: cut_link, direction: inbound}}
expect: {max_takeover: 2m, max_heal_takeover: 2m}

# A region's server is frozen for 1 s, 5 s and 90 s, and resumed after the takeover.
extends: base/small.yaml
duration: 145s
cluster:
  # Just above the mean number of open airline calls on two regions, so calls queue for permits.
  provider_config: {max_concurrent_calls_per_server: 32}
faults:
  - {at: 5s, duration: 1s, target: a, inject: {kind: pause, processes: server}}
  - {at: 20s, duration: 5s, target: b, inject: {kind: pause, processes: server}}
  - {at: 40s, duration: 90s, target: c, inject: {kind: pause, processes: server}}
expect: {stale_work_refused: true}

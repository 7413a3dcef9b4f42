# A region crashes, and its customers poll five times as often for 30 s.
extends: ../base/overload-limits.yaml
duration: 60s
cluster: {client_failover: sdk}
faults:
  - {at: 5s, target: a, inject: {kind: crash}}
  - {at: 6s, duration: 30s, inject: {kind: overload, read_multiplier: 5}}
expect:
  owners_unchanged: false
  # The surge has only reads, so no write needs to be refused.
  overload_refused: false
  overload: {min_surge_calls_per_second: 6750, surge_refused: true}

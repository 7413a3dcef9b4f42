# Three times the starts for 60 s. A region crashes near the end of the sale, and stays down.
extends: ../base/overload-limits.yaml
duration: 100s
cluster: {client_failover: sdk}
faults:
  - {at: 5s, duration: 60s, inject: {kind: overload, multiplier: 3}}
  - {at: 45s, target: a, inject: {kind: crash}}
expect:
  owners_unchanged: false
  # Two regions have about the capacity of the base load.
  overload: {min_surge_calls_per_second: 6750}

# A region crashes during a sale and returns, and the next is isolated. Half of the calls go to
# providers whose unknown outcomes need an operator, whose decisions must not be refused.
extends: ../base/overload-limits.yaml
duration: 130s
cluster: {client_failover: sdk}
providers:
  - {name: airline, call_share: 0.50, status_queries_per_second: 125}
  - {name: hotel, call_share: 0.25, status_queries_per_second: 125, deduplicates: false}
  - {name: card, call_share: 0.15, status_queries_per_second: 125, deduplicates: false}
  - {name: email, call_share: 0.10, status_queries_per_second: 125, deduplicates: false}
faults:
  - {at: 5s, duration: 30s, inject: {kind: overload, multiplier: 3}}
  - {at: 20s, duration: 45s, target: a, inject: {kind: crash}}
  - {at: 90s, target: b, inject: {kind: isolate}}
expect:
  owners_unchanged: false
  overload: {min_surge_calls_per_second: 6750}

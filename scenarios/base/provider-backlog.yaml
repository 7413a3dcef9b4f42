# The overload targets, with one provider that has 80% of the calls. Its backlog after two minutes is
# about 450,000 calls, which take 50 s at 90% of the capacity. The recovery may take 10 s more.
extends: overload-limits.yaml
cluster: {client_failover: sdk}
providers:
  - {name: airline, call_share: 0.80, status_queries_per_second: 125}
  - {name: hotel, call_share: 0.08, status_queries_per_second: 125}
  - {name: card, call_share: 0.06, status_queries_per_second: 125}
  - {name: email, call_share: 0.06, status_queries_per_second: 125, deduplicates: false}
expect:
  overload_refused: false
  overload: {min_calls_per_second: 9000, max_recovery: 60s}

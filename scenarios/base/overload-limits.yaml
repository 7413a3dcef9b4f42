# The overload targets, for the load of overload/base.yaml. That load uses 75% of the CPU, so the capacity is
# at least 10,000 calls/s, of which a surge of starts must reach 90%. These clients have no retry
# budget: each refusal is repeated at once in the next region.
extends: ../overload/base.yaml
cluster:
  client_failover: next_region
  # The checker's reads may be refused for the whole overload.
  retention: 2m
expect:
  max_takeover: null
  max_heal_takeover: null
  overload_refused: true
  owners_unchanged: true
  overload: {min_calls_per_second: 6750, min_surge_calls_per_second: 9000, max_call_delay_p99: 1s, max_recovery: 10s}

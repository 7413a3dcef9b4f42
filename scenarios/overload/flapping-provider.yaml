# After an outage, the largest provider returns twice for 6 s, and then takes 20 s a call before it
# recovers. The calls that it holds cost nothing yet, and their replies arrive beside the backlog.
extends: ../base/provider-backlog.yaml
duration: 185s
faults:
  - {at: 1s, duration: 60s, inject: {kind: degrade_provider, provider: airline, condition: down}}
  - {at: 67s, duration: 6s, inject: {kind: degrade_provider, provider: airline, condition: down}}
  - {at: 79s, duration: 6s, inject: {kind: degrade_provider, provider: airline, condition: down}}
  - {at: 86s, duration: 30s, inject: {kind: degrade_provider, provider: airline, condition: slow}}
expect:
  # A period of 6 s includes the time in which the circuit breakers close.
  overload: {min_calls_per_second: 6750}

# Thirty times the signals for 30 s. They cause no calls, and must not displace the starts.
extends: ../base/overload-one-core.yaml
duration: 60s
faults:
  - {at: 10s, duration: 30s, inject: {kind: overload, signals_per_second: 9000}}
expect:
  # No task awaits the signals of the surge.
  overload_refused: false
  overload: {min_surge_calls_per_second: 2700, surge_refused: true}

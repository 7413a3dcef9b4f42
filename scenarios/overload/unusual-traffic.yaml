# Surges that admission cannot judge by their number: tasks that send all their calls at once, tasks
# that sleep first, and signals of 2 MB. Then a flood of reads and one of small signals.
extends: ../base/overload-one-core.yaml
duration: 155s
cluster: {retention: 90s}
faults:
  - {at: 10s, duration: 12s, inject: {kind: overload, multiplier: 6, parallel_calls: true}}
  - {at: 34s, duration: 12s, inject: {kind: overload, multiplier: 10, initial_sleep: 12s}}
  - {at: 70s, duration: 10s, inject: {kind: overload, signals_per_second: 25, signal_bytes: 2000000}}
  - {at: 94s, duration: 15s, inject: {kind: overload, read_multiplier: 10}}
  - {at: 123s, duration: 15s, inject: {kind: overload, signals_per_second: 5000}}
expect:
  overload: {min_surge_calls_per_second: 2700}

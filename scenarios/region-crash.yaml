# A region crashes silently at over 600 calls/s, and the other two carry on.
extends: base/small.yaml
warm_up: 15s
duration: 30s
workload: {starts_per_second: 44}
faults:
  - {at: 10s, target: a, inject: {kind: crash}}
expect: {min_calls_per_second: 600}
